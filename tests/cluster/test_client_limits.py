"""What a client gets at a gateway's limits on connections, subscriptions and stalled output."""

import http.client
import re
import socket
import time
from contextlib import ExitStack, closing, suppress

from api_clients import connect_socket
from known_issues import PlanCluster, start_small_cluster
from local_cluster import TIMEOUT_SECONDS, Cluster


def connect_resp(cluster: Cluster, stack: ExitStack) -> tuple[socket.socket, bytes]:
    """Returns a connection that `stack` closes, and its reply to AUTH."""
    connection = stack.enter_context(connect_socket(cluster, "resp_port"))
    connection.sendall(f"AUTH {cluster.read_token('client')}\r\n".encode())
    return connection, connection.recv(4096)


def test_steady_slow_reader_gets_a_whole_page(plan_cluster: PlanCluster) -> None:
    cluster = start_small_cluster(plan_cluster)
    sale = cluster.create_sale(100_000, max_quantity=1000)
    for index in range(100):
        cluster.claim_seat(sale, f"key-{index}", body={"quantity": 1000})
    with closing(http.client.HTTPConnection(*cluster.get_address(),
                                            timeout=TIMEOUT_SECONDS)) as connection:
        connection.request("GET", f"/v1/sales/{sale}/seats?limit=100000",
                           headers={"Authorization": f"Bearer {cluster.read_token('admin')}"})
        response = connection.getresponse()
        assert response.status == 200
        # Outlasts the timeout of 10 s for output that makes no progress.
        deadline = time.monotonic() + 12.5
        with suppress(ConnectionError):
            while response.read(4000):
                if time.monotonic() < deadline:
                    time.sleep(0.05)
        unread_size = response.length
    assert unread_size == 0


def test_refusal_of_a_connection_has_a_retry_delay(plan_cluster: PlanCluster) -> None:
    descriptor_limit = 256
    cluster = start_small_cluster(plan_cluster)
    cluster.command_prefix = ["prlimit", f"--nofile={descriptor_limit}"]
    cluster.kill_nodes("gateway-0")
    cluster.start_nodes("gateway-0")
    cluster.wait_until_ready("gateway-0")
    with ExitStack() as stack:
        replies = (connect_resp(cluster, stack)[1] for _ in range(descriptor_limit))
        refusal = next(reply for reply in replies if reply != b"+OK\r\n")
    assert re.fullmatch(rb"-OVERLOADED .* retry_after_ms=\d+\r\n", refusal), refusal


def test_refusal_of_a_subscription_has_a_retry_delay(plan_cluster: PlanCluster) -> None:
    cluster = start_small_cluster(plan_cluster)
    channels = [f"soldout:sale-{index}" for index in range(10_000)]
    with ExitStack() as stack:
        # A gateway has at most 200,000 subscriptions.
        for _ in range(21):
            connection, _ = connect_resp(cluster, stack)
            connection.sendall(f"*{len(channels) + 1}\r\n".encode() + "".join(
                f"${len(word)}\r\n{word}\r\n" for word in ["SUBSCRIBE", *channels]).encode())
            with connection.makefile("rb") as file:
                last_line = next((line for line in file
                                  if line == b":10000\r\n" or line.startswith(b"-")), b"")
    assert re.fullmatch(rb"-OVERLOADED .* retry_after_ms=\d+\r\n", last_line), last_line
