"""Reads of a sale whose gateway has not reported a delivery."""

import signal
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest

from api_clients import connect_socket, count_shard_claims, encode_http_claim, read_sale
from known_issues import PlanCluster, expect_failure, start_small_cluster
from local_cluster import Cluster, wait_until

# The least time that a read waits for receipts, on a gateway that lacks CPU time.
MIN_READ_WAIT_SECONDS = 0.75
# A read does not wait for an older seat.
MAX_SEAT_AGE_SECONDS = 1.25


@pytest.fixture
def cluster(plan_cluster: PlanCluster) -> Cluster:
    return start_small_cluster(plan_cluster, gateways=2)


@contextmanager
def pause_gateway_with_seat(cluster: Cluster, sale: str) -> Iterator[None]:
    """Pauses gateway-1 before it writes the seat of the key "first". On exit, the client leaves."""
    read_sale(cluster, sale, "gateway-1")
    with connect_socket(cluster, node_id="gateway-1") as connection:
        with cluster.pause_nodes(*cluster.list_nodes("root")):
            connection.sendall(encode_http_claim(cluster, sale, "first"))
            wait_until(lambda: count_shard_claims(cluster) > 0, "a shard has the claim")
            cluster.send_signal(signal.SIGSTOP, "gateway-1")
        wait_until(lambda: "seat" in cluster.send_with_retries(
            "GET", f"/v1/sales/{sale}/claims/first").body, "the seat is granted")
        time.sleep(0.6)  # The delivery times out.
        yield


def kill_gateway_with_seat(cluster: Cluster, sale: str) -> None:
    with pause_gateway_with_seat(cluster, sale):
        cluster.kill_nodes("gateway-1")


def assert_read_waits(cluster: Cluster, sale: str, acknowledge_seat: Callable[[], object]) -> None:
    """Asserts that a read does not count a new unconfirmed seat before `acknowledge_seat` runs."""
    age_limit_time = time.monotonic() + MAX_SEAT_AGE_SECONDS
    kill_gateway_with_seat(cluster, sale)
    with ThreadPoolExecutor() as executor:
        start_time = time.monotonic()
        read = executor.submit(read_sale, cluster, sale)
        time.sleep(0.3)
        has_ended_early = read.done() and time.monotonic() < min(
            start_time + MIN_READ_WAIT_SECONDS, age_limit_time)
        acknowledge_seat()
        assert not has_ended_early, f"no seat was acknowledged: {read.result()}"
        assert read.result()["count"] >= 1


def test_read_of_a_slow_sale_waits_for_a_later_seat(cluster: Cluster) -> None:
    sale = cluster.create_sale(10)
    assert_read_waits(cluster, sale, lambda: cluster.send_with_retries(
        "POST", f"/v1/sales/{sale}/claims", headers={"Idempotency-Key": "second"}))


def test_read_of_a_sold_out_sale_waits_for_the_retry_of_its_winner(cluster: Cluster) -> None:
    sale = cluster.create_sale(1)
    assert_read_waits(cluster, sale, lambda: cluster.send_with_retries(
        "POST", f"/v1/sales/{sale}/claims", headers={"Idempotency-Key": "first"}))


@expect_failure("no node knows whether a failed gateway wrote its last replies")
def test_count_excludes_a_seat_that_no_client_has(cluster: Cluster) -> None:
    sale = cluster.create_sale(10)
    kill_gateway_with_seat(cluster, sale)
    assert read_sale(cluster, sale)["count"] == 0


def test_count_excludes_a_seat_whose_client_left_during_a_failover(cluster: Cluster) -> None:
    sale = cluster.create_sale(10)
    with pause_gateway_with_seat(cluster, sale):
        shard_nodes = cluster.list_nodes("shard")
        cluster.kill_nodes(*shard_nodes)
        cluster.start_nodes(*shard_nodes)
    cluster.send_signal(signal.SIGCONT, "gateway-1")
    assert read_sale(cluster, sale)["count"] == 0


def test_seat_of_a_timed_out_claim_becomes_a_gap_after_a_failover(
        plan_cluster: PlanCluster) -> None:
    """No gateway fails and the client stays connected, so the seat must not stay unconfirmed."""
    cluster = plan_cluster("--combiners", 2, gateways=1, shards=1)
    cluster.start_cluster()
    sale = cluster.create_sale(10)
    read_sale(cluster, sale)
    combiner_nodes = cluster.list_nodes("combiner")
    failed_nodes = [*cluster.list_nodes("shard"), *combiner_nodes]
    with connect_socket(cluster) as connection:
        with cluster.pause_nodes(*cluster.list_nodes("root")):
            connection.sendall(encode_http_claim(cluster, sale, "first"))
            wait_until(lambda: count_shard_claims(cluster) > 0, "a shard has the claim")
            cluster.send_signal(signal.SIGSTOP, *combiner_nodes)
        assert connection.recv(4096).startswith(b"HTTP/1.1 503")
        cluster.kill_nodes(*failed_nodes)
        cluster.start_nodes(*failed_nodes)
        reading = read_sale(cluster, sale)
    assert (reading["granted"], reading["gaps"], reading["unconfirmed"]) == (1, 1, 0)
