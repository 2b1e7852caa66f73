"""A shard stores only what still fits into its budget after every expiry, offer and void."""

import time

import pytest

from api_clients import get_error, read_sale
from local_cluster import Cluster, wait_until
from resource_usage import (BATCH_SIZE, MAX_KEY_SIZE, MAX_QUANTITY, MIB, claim_batch, claim_keys,
                            delete_sale, generate_batches, read_shard_memory_mib,
                            start_small_cluster, void_keys)
from test_memory_budget import (MEMORY_FULL, SHARD_REPLICAS, find_replica, is_creation_refused,
                                set_budget)

pytestmark = pytest.mark.exclusive

BUDGET_MIB = 120
# Of docs/operations.md.
BASE_MIB = 60
POSITION_SIZE = 55


def send_void(cluster: Cluster, sale: str, key: str):
    return cluster.send_with_retries("POST", f"/v1/sales/{sale}/claims/{key}/void")


def test_idle_replica_has_the_documented_base_memory(plan_cluster):
    cluster = start_small_cluster(plan_cluster)
    assert cluster.claim_seat(cluster.create_sale(1), "key").status == 200
    assert read_shard_memory_mib(cluster) <= BASE_MIB * 1.1


@pytest.mark.parametrize("state", ["leader", "follower"])
def test_waitlist_is_refused_before_its_offers_exceed_the_budget(plan_cluster, state):
    cluster = plan_cluster("--combiners", 0, gateways=2, shards=1)
    cluster.start_cluster()
    set_budget(cluster, BUDGET_MIB, find_replica(cluster, "shard", state))
    sale = cluster.create_sale(MAX_QUANTITY, max_quantity=MAX_QUANTITY, hold_seconds=3600,
                               waitlist_capacity=100_000_000)
    assert claim_batch(cluster, sale, ["holder"], MAX_QUANTITY)
    # Both nodes have measured and reported their memory by then.
    time.sleep(0.5)
    assert not claim_keys(cluster, sale, 5 * BATCH_SIZE, quantity=MAX_QUANTITY)
    position_count = read_sale(cluster, sale)["waiting"]
    assert 0 < position_count * POSITION_SIZE < BUDGET_MIB * MIB

    assert claim_batch(cluster, sale, ["holder"], MAX_QUANTITY)
    assert send_void(cluster, sale, "holder").status == 200
    assert send_void(cluster, sale, "unknown").status == 200
    assert cluster.send_with_retries("GET", f"/v1/sales/{sale}/seats?limit=10").body["seats"]
    delete_sale(cluster, sale)
    wait_until(lambda: not is_creation_refused(cluster), "a new sale is accepted")


def test_voids_of_unknown_keys_end_at_the_budget(plan_cluster):
    cluster = plan_cluster("--combiners", 0, gateways=2, shards=1)
    cluster.start_cluster()
    sale = cluster.create_sale(10)
    assert cluster.claim_seat(sale, "holder").status == 200
    assert send_void(cluster, sale, "first").status == 200
    void_keys(cluster, sale, generate_batches(20_000, MAX_KEY_SIZE))
    for node_id in SHARD_REPLICAS:
        set_budget(cluster, 1, node_id)
    keys = (f"unknown-{index}" for index in range(1_000_000))
    wait_until(lambda: send_void(cluster, sale, next(keys)).status != 200, "a void is refused")
    assert get_error(send_void(cluster, sale, next(keys))) == MEMORY_FULL
    assert send_void(cluster, sale, "first").status == 200
    assert send_void(cluster, sale, "holder").status == 200
