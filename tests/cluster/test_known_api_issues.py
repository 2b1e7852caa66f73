"""Replies are early during an outage, and `plan` refuses what cannot work."""

import itertools
import re
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import pytest

from api_clients import connect_socket, read_status
from known_issues import PlanCluster, expect_failure, send_pipeline, start_small_cluster
from local_cluster import Cluster, run_tallytree, wait_until
from test_client_limits import connect_resp

pytestmark = pytest.mark.exclusive

KEYS = [f"key-{index}" for index in range(40)]
# Exceeds the 0.9 s without a leader after which a shard's keys must fail at once.
OUTAGE_SECONDS = 2
SECOND_SHARD = ("shard-1-0", "shard-1-1", "shard-1-2")


def measure_latency(cluster: Cluster, path: str, body: object = None, key: str = "") -> float:
    start = time.monotonic()
    cluster.send_request("POST", path, body, headers={"Idempotency-Key": key} if key else None)
    return time.monotonic() - start


def test_batch_reply_does_not_wait_for_later_requests(plan_cluster: PlanCluster) -> None:
    cluster = start_small_cluster(plan_cluster, shards=2)
    sale = cluster.create_sale(1000)
    cluster.claim_seats(sale, KEYS)
    with ExitStack() as stack:
        connection, _ = connect_resp(cluster, stack)
        stack.enter_context(cluster.pause_nodes(*SECOND_SHARD))
        time.sleep(0.05)
        start = time.monotonic()
        connection.sendall(f"SALE.MCLAIM {sale} {' '.join(f'new-{key}' for key in KEYS)}\r\n"
                           f"SALE.GET {sale}\r\nSALE.MLOOKUP {sale} {' '.join(KEYS)}\r\n".encode())
        assert connection.recv(4096).startswith(b"*40\r\n")
        latency = time.monotonic() - start
    assert latency < 0.6  # 250 ms after the first success, with a margin.


def test_restarted_gateway_fails_the_keys_of_a_dead_shard_at_once(
        plan_cluster: PlanCluster) -> None:
    cluster = plan_cluster(gateways=1, shards=2)
    cluster.start_cluster()
    sale = cluster.create_sale(1000)
    cluster.kill_nodes(*SECOND_SHARD)
    time.sleep(1)
    cluster.kill_nodes("gateway-0")
    cluster.start_nodes("gateway-0")
    cluster.wait_until_ready("gateway-0")
    time.sleep(OUTAGE_SECONDS)
    latencies = [measure_latency(cluster, f"/v1/sales/{sale}/batch/lookup", {"keys": KEYS})
                 for _ in range(3)]
    assert min(latencies) < 0.2


def test_batch_of_a_sale_with_one_shard_fails_at_once_during_its_outage(
        plan_cluster: PlanCluster) -> None:
    cluster = start_small_cluster(plan_cluster)
    sale = cluster.create_sale(1000)
    cluster.kill_nodes(*cluster.list_nodes("shard"))
    time.sleep(OUTAGE_SECONDS)
    assert measure_latency(cluster, f"/v1/sales/{sale}/batch/claim", {"keys": KEYS}) < 1


def test_retries_of_winners_fail_at_once_while_their_shard_is_down(
        plan_cluster: PlanCluster) -> None:
    cluster = start_small_cluster(plan_cluster)
    sale = cluster.create_sale(len(KEYS))
    cluster.claim_seats(sale, KEYS)
    wait_until(lambda: cluster.claim_seats(sale, [f"late-{key}" for key in KEYS])
               and read_status(cluster)["filtered_claims"] > 0, "the gateway has the filter")
    cluster.kill_nodes(*cluster.list_nodes("shard"))
    time.sleep(OUTAGE_SECONDS)
    for key in KEYS * 5:
        assert measure_latency(cluster, f"/v1/sales/{sale}/claims", key=key) < 1


def test_pyramid_admits_the_claims_of_a_quiet_gateway(plan_cluster: PlanCluster) -> None:
    cluster = plan_cluster("--routing", "pyramid", "--combiners", "3,3", "--parents", 3,
                           gateways=6, shards=1)
    cluster.start_cluster()
    sale = cluster.create_sale(1_000_000)
    deadline = time.monotonic() + 5

    def measure_refused_fraction(client_index: int, gateway_index: int) -> float:
        """Repeats one batch, since a retry takes the path of a new key and needs no memory."""
        keys = " ".join(f"{client_index}-{index}" for index in range(1000))
        refusal_counts = []
        with connect_socket(cluster, "resp_port", f"gateway-{gateway_index}") as connection:
            send_pipeline(connection, f"AUTH {cluster.read_token('client')}\r\n", b"+OK", 1)
            while not refusal_counts or time.monotonic() < deadline:
                replies = send_pipeline(connection, f"SALE.MCLAIM {sale} {keys}\r\nPING\r\n",
                                        b"+PONG", 1)
                refusal_counts.append(replies.count(b"OVERLOADED"))
                time.sleep(0.05 if refusal_counts[-1] else 0.005)
        return sum(refusal_counts) / (1000 * len(refusal_counts))

    # The 101,000 claims in flight need less than the 500 ms for which a gateway must queue.
    gateway_indexes = [0] + [1, 2, 3, 4, 5] * 20
    with ThreadPoolExecutor(len(gateway_indexes)) as executor:
        fractions = list(executor.map(measure_refused_fraction, itertools.count(), gateway_indexes))
    assert fractions[0] < 0.05


def test_plan_refuses_a_shape_above_the_message_limit(tmp_path: Path) -> None:
    result = run_tallytree("plan", "--out", tmp_path / "plan", "--gateways", 2, "--shards", 50,
                           "--root-replicas", 5, "--shard-replicas", 5, "--hosts", "127.0.0.1",
                           check=False)
    if result.returncode == 0:
        root_rate = int(re.findall(r"(?m)^root +5 +(\d+)$", result.stdout)[0])
        assert root_rate <= 20_000


@expect_failure("plan --cores accepts hosts whose gateways cannot serve the rate in 1,000 sales")
def test_plan_refuses_hosts_that_many_sales_overload(tmp_path: Path) -> None:
    # The cost of a claim among 1,000 sales is that of docs/operations.md, Sizing.
    peak_rate, claim_seconds = 3_000_000, 2e-6
    result = run_tallytree("plan", "--out", tmp_path / "plan", "--peak-rate", peak_rate,
                           "--cores", 8, "--hosts", "10.0.0.1,10.0.0.2,10.0.0.3", check=False)
    if result.returncode == 0:
        gateway_count = int(re.findall(r"Gateways: (\d+)", result.stdout)[0])
        assert gateway_count / claim_seconds >= peak_rate
