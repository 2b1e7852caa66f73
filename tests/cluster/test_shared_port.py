"""Clients of `client_port` leave a gateway that cannot serve them, and reach no other cluster."""

import http.client
import re
import resource
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing, contextmanager

import pytest
import redis

from client_driver import Driver
from known_issues import PlanCluster, expect_failure
from local_cluster import TIMEOUT_SECONDS, Cluster, wait_until
from proxies import is_listening
from test_client_libraries import connect_client, driver_command  # noqa: F401
from test_heartbeat_budget import HEADER, MAX_STREAM_COUNT

CLIENT_PORT = 5080


@pytest.fixture
def cluster(plan_cluster: PlanCluster) -> Cluster:
    """Each of two gateways has parents of its own. Only gateway-0 runs."""
    cluster = plan_cluster("--client-port", CLIENT_PORT, "--combiners", 4, gateways=2, shards=1)
    first_part, _, last_part = cluster.config_path.read_text().rpartition("parents = ")
    cluster.config_path.write_text(
        first_part + re.sub(r".*", 'parents = ["combiner-2", "combiner-3"]', last_part, count=1))
    cluster.start_cluster()
    cluster.kill_nodes("gateway-1")
    wait_until(lambda: is_listening((cluster.host, CLIENT_PORT + 1)), "gateway-0 has the port")
    return cluster


def start_second_gateway(cluster: Cluster) -> None:
    cluster.start_nodes("gateway-1")
    cluster.wait_until_ready("gateway-1")
    address = (cluster.host, CLIENT_PORT)
    wait_until(lambda: is_listening(address) and cluster.send_request(
        "GET", "/v1/status", address=address).body["id"] == "gateway-1", "gateway-1 has the port")


@contextmanager
def spend_heartbeat_budget(cluster: Cluster) -> Iterator[None]:
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    sale = cluster.create_sale(1)
    # After the alarm, a new stream needs no request to the root.
    cluster.claim_seat(sale, "winner")
    headers = {"Authorization": f"Bearer {cluster.read_token('client')}", HEADER: "250"}
    with ExitStack() as stack:
        for _ in range(MAX_STREAM_COUNT):
            connection = stack.enter_context(closing(
                http.client.HTTPConnection(*cluster.get_address(), timeout=TIMEOUT_SECONDS)))
            connection.request("GET", f"/v1/sales/{sale}/events", headers=headers)
            assert stack.enter_context(connection.getresponse()).status == 200
        yield


def measure_alarm_delay(cluster: Cluster, clients: list[Driver],
                        count_per_client: int = 16) -> float:
    """Returns the seconds until all subscriptions have an alarm that fires in gateway-0's pause."""
    sale = cluster.create_sale(1)
    subscriptions = [(client, client.start_call("subscribe", sale))
                     for client in clients for _ in range(count_per_client)]
    for client, events in subscriptions:
        assert client.receive_message(events)["type"] == "open"
    time.sleep(1)
    with cluster.pause_nodes("gateway-0"):
        start_time = time.monotonic()
        cluster.claim_seat(sale, "winner", node_id="gateway-1")
        for client, events in subscriptions:
            assert client.receive_message(events)["type"] == "sold_out"
        return time.monotonic() - start_time


def test_subscriptions_beyond_the_heartbeat_budget_leave_a_paused_gateway(
        cluster: Cluster, connect_client: Callable[..., Driver]) -> None:  # noqa: F811
    start_second_gateway(cluster)
    urls = ["http://{}:{}".format(*address)
            for address in ((cluster.host, CLIENT_PORT), cluster.get_address("gateway-1"))]
    with spend_heartbeat_budget(cluster):
        # A client's probes of the shared port can reach either gateway.
        clients = [connect_client(cluster, gateways=urls) for _ in range(4)]
        # The library notices the pause after 1 s, and the alarm then has its 2 s.
        assert measure_alarm_delay(cluster, clients) < 3


@pytest.mark.exclusive
@pytest.mark.parametrize("count_per_client", [16, pytest.param(500, marks=expect_failure(
    "a TypeScript client reconnects only hundreds of subscriptions a second", is_strict=False))])
def test_subscriptions_of_a_single_url_leave_a_paused_gateway_within_2_s(
        cluster: Cluster, connect_client: Callable[..., Driver],  # noqa: F811
        count_per_client: int) -> None:
    start_second_gateway(cluster)
    urls = [f"http://{cluster.host}:{CLIENT_PORT}"]
    clients = [connect_client(cluster, gateways=urls) for _ in range(2)]
    assert measure_alarm_delay(cluster, clients, count_per_client) < 2


def test_redis_client_leaves_a_gateway_that_is_cut_off(cluster: Cluster) -> None:
    sale = cluster.create_sale(1)
    with redis.Redis(cluster.host, CLIENT_PORT + 1, password=cluster.read_token("client"),
                     socket_timeout=TIMEOUT_SECONDS) as client:
        def claim_seat() -> int | None:
            try:
                return client.execute_command("SALE.CLAIM", sale, "key")
            except (redis.ResponseError, redis.ConnectionError):
                return None

        connection_id = client.client_id()
        cluster.kill_nodes(*cluster.nodes["gateway-0"]["parents"])
        wait_until(lambda: not is_listening((cluster.host, CLIENT_PORT)), "gateway-0 is unready")
        time.sleep(1.5)
        assert client.client_id() == connection_id, "no other gateway could take the client"

        start_second_gateway(cluster)
        assert wait_until(claim_seat, "the client reaches gateway-1", timeout=15) == 1


def test_gateway_of_another_cluster_cannot_use_the_port(cluster: Cluster,
                                                        plan_cluster: PlanCluster) -> None:
    other = plan_cluster("--client-port", CLIENT_PORT, gateways=1, shards=1)
    # Its own ports move from 6000 to 2000.
    text = re.sub(r"(?m)^(\w+_port = )6", r"\g<1>2", other.config_path.read_text())
    http_port = other.get_address()[1] - 4000

    def start_other_gateway(listen_address: str, client_port: int) -> None:
        other.config_path.write_text(
            text.replace(f"client_port = {CLIENT_PORT}", f"client_port = {client_port}")
            .replace('id = "gateway-0"', f'id = "gateway-0"\nlisten = "{listen_address}"'))
        other.start_nodes("gateway-0")

    for address, client_port in (
            (cluster.host, CLIENT_PORT - 1), (cluster.host, CLIENT_PORT),
            (cluster.host, CLIENT_PORT + 1), (f"::ffff:{cluster.host}", CLIENT_PORT)):
        start_other_gateway(address, client_port)
        wait_until(other.list_exited_nodes, "the gateway exits", timeout=10)
        assert other.processes.pop("gateway-0").returncode != 0
        assert "a gateway of another cluster uses" in (
            other.get_log_path("gateway-0").read_text().splitlines()[-1])

    for address, client_port in ((other.host, CLIENT_PORT), (cluster.host, CLIENT_PORT + 2)):
        start_other_gateway(address, client_port)
        wait_until(lambda address=address: is_listening((address, http_port)), "the gateway runs")
        other.kill_nodes("gateway-0")
