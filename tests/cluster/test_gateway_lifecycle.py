"""Gateways stop, restart, join and leave during a sale."""

import os
import re
import shutil
import signal
import socket
import time

import pytest
import redis

from api_clients import EventStream, encode_http_claim, read_sale, receive_until_closed
from claim_load import ClaimLoad
from local_cluster import BASE_PORT, generate_loopback_address, run_tallytree, wait_until
from proxies import is_listening, run_nginx_example


def test_sigterm_fails_readiness_and_serves_until_the_drain_period_ends(plan_cluster):
    cluster = plan_cluster(gateways=2, shards=1)
    cluster.config_path.write_text("drain_period_ms = 60000\n" + cluster.config_path.read_text())
    cluster.start_cluster()
    sale = cluster.create_sale(2)
    cluster.send_signal(signal.SIGTERM, "gateway-0")
    wait_until(lambda: cluster.send_request("GET", "/readyz/gateway").status == 503,
               "gateway-0 is not ready")
    stream = EventStream(cluster, cluster.get_address(), sale)
    assert [cluster.claim_seat(sale, key).body["seat"] for key in "ab"] == [1, 2]
    assert stream.read_event() == "sold_out"

    # The second SIGTERM ends the period.
    cluster.stop_node("gateway-0")
    assert stream.read_event() is None
    assert read_sale(cluster, sale, "gateway-1")["unconfirmed"] == 0


@pytest.mark.parametrize("port, signal_number", [(BASE_PORT, signal.SIGINT),
                                                 (5080, signal.SIGTERM)])
def test_unprivileged_gateway_resets_no_handshake_when_it_stops(plan_cluster, port, signal_number):
    cluster = plan_cluster("--client-port", 5080, "--combiners", 0, gateways=2, shards=1)
    if os.geteuid() == 0:
        cluster.command_prefix = ["setpriv", "--bounding-set=-all", "--inh-caps=-all"]
    cluster.start_cluster()
    sale = cluster.create_sale(100)
    wait_until(lambda: is_listening((cluster.host, port)), "the port is open")
    wait_until(lambda: cluster.send_request("GET", "/v1/status", address=(cluster.host, port))
               .body["id"] == "gateway-0", "gateway-0 serves the port")
    connections = [socket.socket() for _ in range(20)]
    for connection in connections:
        # The last packet of the handshake then waits up to 200 ms for the request.
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_QUICKACK, 0)
        connection.connect((cluster.host, port))
    process = cluster.processes.pop("gateway-0")
    process.send_signal(signal_number)
    wait_until(lambda: re.search("not ready; serving|draining",
                                 cluster.get_log_path("gateway-0").read_text()), "it is stopping")
    for index, connection in enumerate(connections):
        connection.sendall(encode_http_claim(cluster, sale, index, "Connection: close\r\n"))
    for connection in connections:
        with connection:
            assert receive_until_closed(connection).startswith(b"HTTP/1.1 200")
    assert process.wait() == 0


def test_rolling_restart_behind_nginx_fails_no_request(plan_cluster, tmp_path):
    cluster = plan_cluster(gateways=2, shards=1)
    cluster.start_cluster()
    address = (cluster.host, 5080)
    gateways = [cluster.get_address(node_id) for node_id in cluster.list_nodes("gateway")]
    with (run_nginx_example(gateways, address, tmp_path),
          ClaimLoad(cluster, address=address) as load):
        stream = EventStream(cluster, address, load.sale)
        for node_id in ("gateway-0", "gateway-1", "gateway-0"):
            cluster.restart_node(node_id)
        # Raises IncompleteRead without the last chunk.
        assert stream.response.read().replace(b":\n\n", b"") == b": state open\n\nid: 1\n\n"
    reading = read_sale(cluster, load.sale)
    assert (reading["count"], reading["unconfirmed"]) == (len(load.seats), 0)


def test_nginx_uses_a_restarted_gateway_before_the_next_one_has_drained(plan_cluster, tmp_path):
    cluster = plan_cluster(gateways=2, shards=1)
    cluster.start_cluster()
    address = (cluster.host, 5080)
    gateways = [cluster.get_address(node_id) for node_id in cluster.list_nodes("gateway")]

    def list_statuses() -> set[int]:
        return {cluster.send_request("GET", "/healthz", address=address).status for _ in range(20)}

    with run_nginx_example(gateways, address, tmp_path):
        cluster.kill_nodes("gateway-0")
        # nginx counts whole seconds, so a failure at the start of one excludes a gateway longest.
        time.sleep(1.01 - time.time() % 1)
        assert list_statuses() == {200}
        # The drain period, less the timeout of a connection that the stopping gateway has ignored.
        stop_time = time.monotonic() + 1.5
        cluster.start_nodes("gateway-0")
        cluster.wait_until_ready("gateway-0")
        time.sleep(max(0.0, stop_time - time.monotonic()))
        cluster.kill_nodes("gateway-1")
        assert list_statuses() == {200}


@pytest.mark.parametrize("combiner_count", [0, 2])
def test_gateway_host_is_added_and_removed_without_a_restart(plan_cluster, tmp_path,
                                                             combiner_count):
    cluster = plan_cluster("--combiners", combiner_count, gateways=2, shards=1)
    cluster.start_cluster()
    host = generate_loopback_address()
    with ClaimLoad(cluster) as load:
        output = cluster.run_plan("--extend", "--gateways", 4, "--gateway-hosts", host).stdout
        assert output.endswith("Start: gateway-2 gateway-3\n")
        cluster.send_signal(signal.SIGHUP)
        cluster.start_nodes("gateway-2", "gateway-3")
        cluster.wait_until_healthy()
        key, seat = next(iter(load.seats.copy().items()))
        assert cluster.claim_seat(load.sale, key, "gateway-3").body["seat"] == seat
        host_files = shutil.copytree(cluster.directory / "hosts" / host, tmp_path / "host")
        address = cluster.get_address("gateway-3")

        output = cluster.run_plan("--remove", host).stdout
        assert output.endswith("Stop: gateway-2 gateway-3\nSend SIGHUP to every running node.\n")
        assert not list(cluster.directory.glob("**/gateway-[23].key"))
        cluster.stop_node("gateway-2")
        assert "root-0 still accepts a removed gateway" in cluster.run_command(
            "status", check=False).stdout
        # gateway-3 keeps running, and gets no new files.
        cluster.send_signal(signal.SIGHUP, *cluster.nodes)
        cluster.wait_until_healthy()
        wait_until(lambda: cluster.send_request("GET", "/readyz", address=address).status == 503,
                   "gateway-3 is disconnected")

        log_path = cluster.get_log_path("gateway-2")
        log_path.unlink()
        config_path, cluster.config_path = cluster.config_path, host_files / "cluster.toml"
        cluster.start_nodes("gateway-2")
        cluster.config_path = config_path
        wait_until(lambda: "gateway-2 is removed from the cluster" in log_path.read_text(),
                   "gateway-2 is refused")
        assert cluster.run_plan("--extend", "--gateways", 3).stdout.endswith("Start: gateway-4\n")


def test_more_gateways_change_no_parents(plan_cluster):
    cluster = plan_cluster(gateways=40)
    output = cluster.run_plan("--extend", "--gateways", 45).stdout
    assert "Start: combiner-2 gateway-40" in output and "Restart" not in output


@pytest.mark.parametrize("targets, expected_error", [
    (["combiner-0"], "includes combiner-0, which is not a gateway"),
    (["gateway-9"], "must be a host or a node of the plan, got 'gateway-9'"),
    (["gateway-0", "gateway-1"], "must leave at least one gateway")])
def test_invalid_removal_changes_nothing(plan_cluster, targets, expected_error):
    cluster = plan_cluster(gateways=2)
    text = cluster.config_path.read_text()
    result = run_tallytree("plan", "--out", cluster.directory, "--remove", *targets, check=False)
    assert result.returncode != 0 and expected_error in result.stderr
    assert cluster.config_path.read_text() == text


def test_ready_gateways_of_a_host_share_the_client_port(plan_cluster):
    cluster = plan_cluster("--client-port", 5080, gateways=2, shards=1)
    cluster.start_cluster()
    address = (cluster.host, 5080)

    def list_serving_gateways() -> set[str]:
        return {cluster.send_request("GET", "/v1/status", address=address).body["id"]
                for _ in range(40)}

    def wait_for_gateways(*node_ids: str) -> None:
        wait_until(lambda: is_listening(address) and list_serving_gateways() == set(node_ids),
                   f"{node_ids} serve the client port")

    wait_for_gateways("gateway-0", "gateway-1")
    sale = cluster.create_sale(1)
    with redis.Redis(cluster.host, 5081, password=cluster.read_token("client")) as connection:
        assert connection.execute_command("SALE.CLAIM", sale, "key") == 1

    cluster.send_signal(signal.SIGTERM, "gateway-0")
    wait_until(lambda: not cluster.is_ready("gateway-0"), "gateway-0 drains")
    assert list_serving_gateways() == {"gateway-1"}
    cluster.stop_node("gateway-0")
    cluster.start_nodes("gateway-0")
    wait_for_gateways("gateway-0", "gateway-1")

    combiners = cluster.list_nodes("combiner")
    cluster.kill_nodes(*combiners)
    wait_until(lambda: not is_listening(address), "the unready gateways leave the port")
    cluster.start_nodes(*combiners)
    wait_for_gateways("gateway-0", "gateway-1")


def test_client_port_of_an_existing_plan_is_checked_and_restarts_the_gateways(plan_cluster):
    cluster = plan_cluster(gateways=2)
    result = run_tallytree("plan", "--out", cluster.directory, "--extend", "--client-port",
                           BASE_PORT - 1, check=False)
    assert f"{BASE_PORT} include the http_port of gateway-0" in result.stderr
    assert cluster.run_plan("--extend", "--client-port", 5080).stdout.endswith(
        "Restart one at a time: gateway-0 gateway-1\n")
    cluster.run_plan("--extend", "--gateways", 3)
    assert "client_port = 5080" in cluster.config_path.read_text()
