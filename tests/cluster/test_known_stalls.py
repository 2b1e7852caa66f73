"""No large state or large shape delays the requests of other sales."""

import itertools
import random
import shutil
import statistics
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from threading import Event

import pytest

from api_clients import connect_socket, read_sale, read_status
from known_issues import PlanCluster, send_pipeline, start_small_cluster
from local_cluster import Cluster, wait_until

pytestmark = pytest.mark.exclusive

BATCH_SIZE = 1000


def send_batches(cluster: Cluster, sale: str, action: str, keys: list[str],
                 quantity: int | None = None) -> None:
    """Repeats each batch until all its keys have a definite outcome."""
    def send_batch(batch: list[str]) -> bool:
        body = {"keys": batch} | ({"quantities": [quantity] * len(batch)} if quantity else {})
        response = cluster.send_with_retries("POST", f"/v1/sales/{sale}/batch/{action}", body)
        assert response.status == 200, response.body
        return all(outcome["code"] not in ("overloaded", "unavailable")
                   for outcome in response.body["outcomes"])

    with ThreadPoolExecutor(4) as executor:
        list(executor.map(
            lambda start: wait_until(lambda: send_batch(keys[start:start + BATCH_SIZE]),
                                     f"the {action} batch at index {start} is answered"),
            range(0, len(keys), BATCH_SIZE)))


def void_keys(cluster: Cluster, sale: str, keys: list[str]) -> None:
    """Ignores refusals, which only reduce the count of voided keys."""
    with connect_socket(cluster, "resp_port") as connection:
        connection.sendall(f"AUTH {cluster.read_token('admin')}\r\n".encode())
        for start in range(0, len(keys), BATCH_SIZE):
            commands = "".join(f"SALE.VOID {sale} {key}\r\n"
                               for key in keys[start:start + BATCH_SIZE])
            send_pipeline(connection, commands + "PING\r\n", b"+PONG", 1)


def kill_follower(cluster: Cluster, role: str) -> str:
    follower = next(node_id for node_id in cluster.list_nodes(role)
                    if read_status(cluster, node_id)["raft_state"] != "leader")
    cluster.kill_nodes(follower)
    return follower


@contextmanager
def check_claim_latency(cluster: Cluster, limit_seconds: float = 0.5) -> Iterator[None]:
    """Claims seats of a new sale during the block. Each must take less than `limit_seconds`."""
    sale, is_stopped = cluster.create_sale(1_000_000), Event()

    def measure_max_latency() -> float:
        latencies = [0.0]
        while not is_stopped.wait(0.01):
            start = time.monotonic()
            assert cluster.claim_seat(sale, f"key-{len(latencies)}").status == 200
            latencies.append(time.monotonic() - start)
        return max(latencies)

    with ThreadPoolExecutor(1) as executor:
        result = executor.submit(measure_max_latency)
        try:
            yield
        finally:
            is_stopped.set()
    max_latency = result.result()
    assert max_latency < limit_seconds


def test_snapshot_of_voided_keys_delays_no_claim(plan_cluster: PlanCluster) -> None:
    cluster = start_small_cluster(plan_cluster)
    keys = [f"{index:036}" for index in range(300_000)]
    random.Random(0).shuffle(keys)
    sale = cluster.create_sale(len(keys))
    send_batches(cluster, sale, "claim", keys)
    void_keys(cluster, sale, keys)
    assert read_sale(cluster, sale)["voided"] > len(keys) // 2
    follower = kill_follower(cluster, "shard")
    shutil.rmtree(cluster.get_data_directory(follower))
    # The stall is proportional to the key count, so this limit is 1 s for 2 million keys.
    with check_claim_latency(cluster, limit_seconds=0.15):
        cluster.start_nodes(follower)
        time.sleep(3)


def test_filtered_page_of_a_large_sale_delays_no_claim(plan_cluster: PlanCluster) -> None:
    cluster = start_small_cluster(plan_cluster)
    keys = [f"key-{index}" for index in range(200_000)]
    kill_follower(cluster, "shard")  # Saves a third of the memory.
    sale = cluster.create_sale(1000 * len(keys), max_quantity=1000, hold_seconds=3600,
                               waitlist_capacity=0)
    send_batches(cluster, sale, "claim", keys, quantity=1000)
    with check_claim_latency(cluster):
        page = cluster.send_request("GET", f"/v1/sales/{sale}/seats?status=released")
    assert page.status == 200


def test_offer_behind_vacated_positions_delays_no_claim(plan_cluster: PlanCluster) -> None:
    cluster = start_small_cluster(plan_cluster)
    keys = [f"key-{index}" for index in range(8000)]
    for role in "root", "shard":
        kill_follower(cluster, role)  # Saves a third of the memory.
    sale = cluster.create_sale(1, max_quantity=1000, hold_seconds=3600,
                               waitlist_capacity=10_000_000)
    cluster.claim_seat(sale, "holder")
    send_batches(cluster, sale, "claim", keys, quantity=1000)
    cluster.claim_seat(sale, "last")
    random.Random(0).shuffle(keys)
    send_batches(cluster, sale, "release", keys)
    time.sleep(3)  # The root learns of the vacated positions.
    with check_claim_latency(cluster):
        send_batches(cluster, sale, "release", ["holder"])
        wait_until(lambda: cluster.send_with_retries("GET", f"/v1/sales/{sale}/claims/last")
                   .body["status"] == "offered", "the last entry has an offer")


def create_deleted_sales(cluster: Cluster, sale_count: int) -> None:
    """Ignores refusals, which only reduce the count."""
    headers = f"HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer {cluster.read_token('admin')}\r\n"
    templates = (f'PUT /v1/sales/NAME {headers}Content-Length: 14\r\n\r\n{{"capacity":1}}',
                 f"POST /v1/sales/NAME/close {headers}\r\n", f"DELETE /v1/sales/NAME {headers}\r\n")
    with connect_socket(cluster) as connection:
        for start, template in itertools.product(range(0, sale_count, BATCH_SIZE), templates):
            requests = "".join(template.replace("NAME", f"{start + index:064}")
                               for index in range(BATCH_SIZE))
            send_pipeline(connection, requests, b"HTTP/1.1 ", BATCH_SIZE)


def test_gateways_that_start_after_many_deletions_delay_no_claim(plan_cluster: PlanCluster) -> None:
    cluster = start_small_cluster(plan_cluster, gateways=21)
    gateways = cluster.list_nodes("gateway")[1:]
    cluster.kill_nodes(*gateways)
    create_deleted_sales(cluster, 80_000)
    cluster.command_prefix = ["nice", "-n", "19"]  # Their own work must not delay the others.
    # The stall is proportional to the name count, of which a cluster may have 1,000,000.
    with check_claim_latency(cluster, limit_seconds=0.15):
        cluster.start_nodes(*gateways)
        cluster.wait_until_ready(*gateways)
        time.sleep(1)


def extend_plan(cluster: Cluster, shard_count: int) -> bool:
    """Adds shards without starting them. Returns False if `plan` refuses `shard_count`."""
    try:
        cluster.run_plan("--extend", "--gateways", len(cluster.list_nodes("gateway")),
                         "--shards", shard_count)
    except AssertionError:
        return False
    return True


def restart_nodes(cluster: Cluster, *node_ids: str) -> None:
    cluster.kill_nodes(*node_ids)
    cluster.start_nodes(*node_ids)


def test_plan_refuses_52_shards_of_five_or_gateways_use_the_last(plan_cluster: PlanCluster) -> None:
    cluster = start_small_cluster(plan_cluster, "--shard-replicas", 5)
    if not extend_plan(cluster, 52):
        return
    replicas = cluster.list_nodes("shard")[-5:]
    cluster.start_nodes(*replicas)
    # The shards that do not run make it time out, after it has created the last one.
    cluster.run_command("init", "--timeout", 3, check=False)
    cluster.wait_until_ready(*replicas)
    restart_nodes(cluster, "gateway-0")
    time.sleep(3)
    for _ in range(10):
        assert cluster.is_ready("gateway-0")
        assert any(read_status(cluster, node_id)["raft_state"] == "leader"
                   for node_id in set(replicas) & set(read_status(cluster)["active_parents"]))
        time.sleep(0.2)


def test_plan_refuses_22_shards_of_five_or_idle_reads_are_fast(plan_cluster: PlanCluster) -> None:
    cluster = start_small_cluster(plan_cluster, "--root-replicas", 5, "--shard-replicas", 5,
                                  gateways=20)
    sale = cluster.create_sale(1)
    if not extend_plan(cluster, 22):
        return
    restart_nodes(cluster, *cluster.list_nodes("root"))
    read_sale(cluster, sale)
    time.sleep(3)
    latencies = []
    for _ in range(15):
        start = time.monotonic()
        read_sale(cluster, sale)
        latencies.append(time.monotonic() - start)
    # The delay is proportional to the gateway count, so this limit is 500 ms for 50 gateways.
    assert statistics.median(latencies) < 0.2
