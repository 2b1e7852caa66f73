"""Holds and voids keep the documented disk size, snapshot rewrites and time of erasure."""

import time

import pytest

from local_cluster import Cluster
from resource_usage import (MAX_KEY_SIZE, MAX_QUANTITY, UUID_SIZE, claim_keys, delete_sale,
                            generate_batches, start_small_cluster, void_keys, wait_for_expiry)
from test_key_erasure import list_files_with_text, wait_for_erasure

pytestmark = pytest.mark.exclusive


def create_expired_holds(cluster: Cluster, key_count: int, quantity: int) -> None:
    sale = cluster.create_sale(key_count * quantity, max_quantity=quantity, hold_seconds=1,
                               waitlist_capacity=0)
    assert claim_keys(cluster, sale, key_count, quantity=quantity)
    wait_for_expiry(cluster, sale)


def store_and_delete_key(cluster: Cluster, key: str) -> None:
    sale = cluster.create_sale(1)
    assert cluster.claim_seat(sale, key).status == 200
    assert list_files_with_text(cluster, key)
    delete_sale(cluster, sale)


def test_expired_holds_fit_into_the_documented_disk_size(plan_cluster):
    key_count = 5000
    cluster = start_small_cluster(plan_cluster)
    create_expired_holds(cluster, key_count, quantity=10)
    store_and_delete_key(cluster, "causes-a-snapshot")
    wait_for_erasure(cluster, "causes-a-snapshot")
    snapshot_size = max((path.stat().st_size for path in cluster.directory.glob(
        "data/shard-*/snapshot")), default=0)
    assert snapshot_size > UUID_SIZE * key_count
    # The stored data reaches twice the state, and the next snapshot is written beside it.
    assert 3 * snapshot_size <= 3 * (UUID_SIZE + 32) * key_count


def test_keys_are_erased_in_time_beside_expired_holds(plan_cluster):
    cluster = start_small_cluster(plan_cluster)
    create_expired_holds(cluster, key_count=5000, quantity=MAX_QUANTITY)
    store_and_delete_key(cluster, "deleted-key")
    # The documented 10 s, and 2 s for writing the remaining keys.
    time.sleep(12)
    assert not list_files_with_text(cluster, "deleted-key")


def test_long_voided_keys_cause_no_repeated_snapshots(plan_cluster):
    cluster = start_small_cluster(plan_cluster)
    # Saves a third of the memory and of the writes.
    cluster.kill_nodes("shard-0-2")
    sale = cluster.create_sale(1000)
    assert cluster.claim_seat(sale, "after-the-election").status == 200
    void_keys(cluster, sale, generate_batches(420_000, MAX_KEY_SIZE))
    path = cluster.get_data_directory("shard-0-0") / "snapshot"
    write_times = set()
    for index in range(50):
        assert cluster.claim_seat(sale, f"key-{index}").status == 200
        if path.exists():
            write_times.add(path.stat().st_mtime_ns)
        # The voids explain the first snapshot, and one that was being written.
        assert len(write_times) <= 2, f"{index + 1} claims caused repeated snapshots"
        time.sleep(0.2)
