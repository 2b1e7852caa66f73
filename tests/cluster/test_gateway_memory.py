"""A gateway stays within its memory limit, and returns the memory of closed connections."""

import socket
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, suppress

import pytest

from local_cluster import Cluster, wait_until
from resource_usage import (MIB, connect_resp, execute_commands, generate_batches, read_memory_mib,
                            start_small_cluster)

pytestmark = pytest.mark.exclusive

GATEWAY = "gateway-0"
MEMORY_LIMIT_MIB = 256
# Together, one such command on each connection exceeds MEMORY_LIMIT_MIB.
CONNECTION_COUNT = 300
LARGE_COMMAND = b"*3\r\n$6\r\nCLIENT\r\n$7\r\nSETNAME\r\n$1000000\r\n" + b"n" * 1_000_000 + b"\r\n"


@pytest.fixture
def cluster(plan_cluster: Callable[..., Cluster]) -> Iterator[Cluster]:
    """A cluster in which GATEWAY has RLIMIT_DATA. Only the test checks whether it has exited."""
    cluster = start_small_cluster(plan_cluster)
    cluster.kill_nodes(GATEWAY)
    cluster.command_prefix = ["prlimit", f"--data={MEMORY_LIMIT_MIB * MIB}", "--core=0"]
    cluster.start_nodes(GATEWAY)
    cluster.wait_until_ready(GATEWAY)
    yield cluster
    cluster.kill_nodes(GATEWAY)


@pytest.fixture
def open_connections(cluster: Cluster) -> Iterator[Callable[[int], list[socket.socket]]]:
    with ExitStack() as stack:
        yield lambda count: [stack.enter_context(connect_resp(cluster)) for _ in range(count)]


def start_transfer(transfer: Callable[[], object]) -> None:
    """Runs transfer in a thread, until it returns or its connection fails."""
    def run_transfer() -> None:
        with suppress(OSError):
            transfer()

    threading.Thread(target=run_transfer, daemon=True).start()


def check_gateway_survives(cluster: Cluster, seconds: float) -> None:
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        assert GATEWAY not in cluster.list_exited_nodes(), (
            cluster.get_log_path(GATEWAY).read_text().splitlines()[-1])
        time.sleep(0.05)


def test_busy_gateway_survives_incomplete_large_commands(cluster, open_connections):
    busy_connection, *connections = open_connections(1 + CONNECTION_COUNT)

    def send_pings() -> None:
        while True:
            busy_connection.sendall(b"PING\r\n" * 200_000)

    def discard_replies() -> None:
        while busy_connection.recv(MIB):
            pass

    start_transfer(send_pings)
    start_transfer(discard_replies)
    for connection in connections:
        with suppress(ConnectionError):
            connection.sendall(LARGE_COMMAND[:-1])
    check_gateway_survives(cluster, 4)


def test_gateway_survives_large_commands_followed_by_incomplete_ones(cluster, open_connections):
    for connection in open_connections(CONNECTION_COUNT):
        with suppress(ConnectionError):
            connection.sendall(LARGE_COMMAND + b"*")
            connection.recv(MIB)
    check_gateway_survives(cluster, 2)


def test_gateway_survives_claims_that_wait_for_a_stalled_root(cluster, open_connections):
    sale = cluster.create_sale(1_000_000)
    claims = "".join(f"SALE.CLAIM {sale} {key}\r\n"
                     for keys in generate_batches(16_000) for key in keys)
    commands = f"SALE.GET {sale}\r\n{claims}".encode()
    connections = open_connections(64)
    with cluster.pause_nodes(*cluster.list_nodes("root")):
        for connection in connections:
            start_transfer(lambda connection=connection: connection.sendall(commands))
        check_gateway_survives(cluster, 3)
    check_gateway_survives(cluster, 2)


def test_memory_of_closed_subscribers_is_returned(cluster, open_connections):
    idle_mib = read_memory_mib(cluster, GATEWAY)
    subscribers = open_connections(20)
    channels = [f"soldout:{key}" for keys in generate_batches(10_000) for key in keys]
    for subscriber in subscribers:
        with subscriber.makefile("rb") as replies:
            for start in range(0, len(channels), 200):
                arguments = " ".join(channels[start:start + 200])
                subscriber.sendall(f"SUBSCRIBE {arguments}\r\n".encode())
                assert f":{start + 200}\r\n".encode() in replies
    max_mib = (idle_mib + read_memory_mib(cluster, GATEWAY)) // 2
    # Its allocations follow those of the subscribers in the heap.
    execute_commands(*open_connections(1), ["PING"])
    for subscriber in subscribers:
        subscriber.close()
    wait_until(lambda: read_memory_mib(cluster, GATEWAY) <= max_mib,
               f"{GATEWAY} has returned half of its growth from {idle_mib} MiB", timeout=8)
