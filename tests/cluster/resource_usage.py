"""Bulk requests and measurements for the tests of the nodes' memory and disk usage."""

import re
import socket
import time
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path

from api_clients import connect_socket, read_sale
from local_cluster import Cluster, wait_until

MIB = 1 << 20
BATCH_SIZE = 1000
UUID_SIZE = 36
MAX_KEY_SIZE = 255
MAX_QUANTITY = 1000


def start_small_cluster(plan_cluster: Callable[..., Cluster], budget_mib: int = 0,
                        slow_sync_path: Path | None = None) -> Cluster:
    """Starts one shard without combiners.

    budget_mib is memory_budget_mib. slow_sync_path is the library that set_sync_delay needs.
    """
    cluster = plan_cluster("--combiners", 0, gateways=2, shards=1)
    cluster.config_path.write_text(
        f"memory_budget_mib = {budget_mib}\n{cluster.config_path.read_text()}")
    if slow_sync_path:
        cluster.command_prefix = [
            "env", f"LD_PRELOAD={slow_sync_path}", f"SYNC_DELAY_DIRECTORY={cluster.directory}"]
    cluster.start_cluster()
    return cluster


def read_memory_mib(cluster: Cluster, node_id: str, field: str = "RssAnon") -> int:
    """Returns a field of /proc/<pid>/status. A replica compares RssAnon with its budget."""
    text = Path(f"/proc/{cluster.processes[node_id].pid}/status").read_text()
    match = re.search(rf"^{field}:\s*(\d+) kB", text, re.MULTILINE)
    assert match, f"{node_id} has exited"
    return int(match[1]) >> 10


def read_shard_memory_mib(cluster: Cluster) -> int:
    return max(read_memory_mib(cluster, node_id) for node_id in cluster.list_nodes("shard"))


def generate_batches(key_count: int, key_size: int = UUID_SIZE) -> Iterator[list[str]]:
    for start in range(0, key_count, BATCH_SIZE):
        yield [str(index).zfill(key_size)
               for index in range(start, min(start + BATCH_SIZE, key_count))]


def claim_batch(cluster: Cluster, sale: str, keys: list[str], quantity: int = 1) -> bool:
    """Retries until every key has a final outcome. Returns False if a key got memory_full."""
    def get_final_codes() -> set[str]:
        response = cluster.send_with_retries("POST", f"/v1/sales/{sale}/batch/claim",
                                             {"keys": keys, "quantities": [quantity] * len(keys)})
        assert response.status == 200, response.body
        codes = {outcome["code"] for outcome in response.body["outcomes"]}
        return set() if codes & {"unavailable", "overloaded"} else codes

    codes = wait_until(get_final_codes, "every key of the batch has a final outcome")
    assert codes <= {"granted", "waitlisted", "memory_full"}
    return "memory_full" not in codes


def claim_keys(cluster: Cluster, sale: str, key_count: int, key_size: int = UUID_SIZE,
               quantity: int = 1) -> bool:
    """Returns False, and stops, at the first batch with memory_full."""
    return all(claim_batch(cluster, sale, keys, quantity)
               for keys in generate_batches(key_count, key_size))


def execute_commands(connection: socket.socket, commands: Iterable[str]) -> None:
    """Pipelines inline RESP commands, and discards their replies."""
    connection.sendall("".join(f"{command}\r\n" for command in commands).encode() + b"ECHO end\r\n")
    tail = b""
    while not tail.endswith(b"$3\r\nend\r\n"):
        data = connection.recv(MIB)
        assert data, "the gateway closed the connection"
        tail = tail[-16:] + data


def connect_resp(cluster: Cluster, token: str = "client",
                 node_id: str = "gateway-0") -> socket.socket:
    connection = connect_socket(cluster, "resp_port", node_id)
    execute_commands(connection, [f"AUTH {cluster.read_token(token)}"])
    return connection


def void_keys(cluster: Cluster, sale: str, batches: Iterable[list[str]]) -> None:
    """Sends each void once, as an admin."""
    with connect_resp(cluster, "admin") as connection:
        for keys in batches:
            execute_commands(connection, (f"SALE.VOID {sale} {key}" for key in keys))


def wait_for_expiry(cluster: Cluster, sale: str) -> None:
    """Waits until the sale has no hold, offer or waiting position."""
    def has_expired() -> bool:
        time.sleep(0.2)
        reading = read_sale(cluster, sale)
        return reading["held"] == reading["offered"] == reading["waiting"] == 0

    wait_until(has_expired, f"every hold and offer of {sale} has expired")


def delete_sale(cluster: Cluster, sale: str) -> None:
    assert cluster.send_with_retries("POST", f"/v1/sales/{sale}/close").status == 200
    assert cluster.send_with_retries("DELETE", f"/v1/sales/{sale}").status in (200, 404)
