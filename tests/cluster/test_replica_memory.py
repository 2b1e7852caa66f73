"""A shard replica's memory stays in proportion to its budget, and a deletion frees it."""

import re
import shutil
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

import pytest

import test_slow_disk
from api_clients import connect_socket
from known_issues import expect_failure
from local_cluster import Cluster, wait_until
from resource_usage import (BATCH_SIZE, MAX_KEY_SIZE, MAX_QUANTITY, MIB, claim_batch, claim_keys,
                            connect_resp, delete_sale, generate_batches, read_memory_mib,
                            read_shard_memory_mib, start_small_cluster, void_keys, wait_for_expiry)
from test_memory_budget import find_replica

pytestmark = pytest.mark.exclusive

library_path = test_slow_disk.library_path

BUDGET_MIB = 80
# The memory limit from which a replica derives BUDGET_MIB.
LIMIT_MIB = BUDGET_MIB * 5 // 2
# A larger state leaves no memory for a snapshot of BUDGET_MIB.
MAX_STATE_MIB = LIMIT_MIB - BUDGET_MIB
TEMPORARY_KEY_COUNT = 10_000
# A fifth of the state of 600,000 long keys.
SPARE_MIB = 32


def compute_documented_mib(key_count: int, key_size: int) -> int:
    """Returns the memory of a shard replica according to docs/operations.md."""
    return 60 + key_count * (key_size + 25 + 16) // MIB


def check_peak_memory(cluster: Cluster, seconds: float) -> None:
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        assert read_shard_memory_mib(cluster) <= LIMIT_MIB
        time.sleep(0.01)


def start_cluster_with_hung_follower(plan_cluster: Callable[..., Cluster], library_path: Path,
                                     budget_mib: int = 0) -> tuple[Cluster, str]:
    """Returns the cluster, and the shard's follower whose next fdatasync takes an hour."""
    cluster = start_small_cluster(plan_cluster, budget_mib, library_path)
    follower = find_replica(cluster, "shard", "follower")
    test_slow_disk.set_sync_delay(cluster, follower, 3_600_000)
    return cluster, follower


def start_cluster_with_keys(plan_cluster: Callable[..., Cluster],
                            key_count: int) -> tuple[Cluster, str]:
    """Returns the cluster, whose shard has key_count long keys, and a follower of that shard."""
    cluster = start_small_cluster(plan_cluster)
    assert claim_keys(cluster, cluster.create_sale(key_count), key_count, MAX_KEY_SIZE)
    return cluster, find_replica(cluster, "shard", "follower")


def extend_log(cluster: Cluster) -> None:
    """Adds 2.5 MiB to the log and nothing to the state, with a sale that it deletes again."""
    sale = cluster.create_sale(TEMPORARY_KEY_COUNT)
    wait_until(lambda: claim_keys(cluster, sale, TEMPORARY_KEY_COUNT, MAX_KEY_SIZE),
               "no key gets memory_full", timeout=3)
    delete_sale(cluster, sale)


def test_expired_offers_fit_into_memory(plan_cluster):
    cluster = start_small_cluster(plan_cluster, BUDGET_MIB)
    sale = cluster.create_sale(500_000, max_quantity=MAX_QUANTITY, hold_seconds=3,
                               waitlist_capacity=1_500_000)
    claim_keys(cluster, sale, 2000, quantity=MAX_QUANTITY)
    cluster.run_command("sale", "edit", sale, "--hold-seconds", 1)
    wait_for_expiry(cluster, sale)
    assert read_shard_memory_mib(cluster) <= MAX_STATE_MIB


def test_voids_of_admitted_keys_fit_into_memory(plan_cluster):
    key_count = 250_000
    cluster = start_small_cluster(plan_cluster, BUDGET_MIB)
    sale = cluster.create_sale(key_count)
    batches = [keys for keys in generate_batches(key_count, 128)
               if claim_batch(cluster, sale, keys)]
    void_keys(cluster, sale, batches)
    assert read_shard_memory_mib(cluster) <= MAX_STATE_MIB


def test_burst_of_large_lookups_fits_into_memory(plan_cluster):
    cluster = start_small_cluster(plan_cluster, BUDGET_MIB)
    sale = cluster.create_sale(BATCH_SIZE * MAX_QUANTITY, max_quantity=MAX_QUANTITY,
                               hold_seconds=3600, waitlist_capacity=0)
    keys = [str(index) for index in range(BATCH_SIZE)]
    assert claim_batch(cluster, sale, keys, MAX_QUANTITY)
    with ExitStack() as stack:
        gateways = cluster.list_nodes("gateway")
        connections = [stack.enter_context(connect_resp(cluster, node_id=node_id))
                       for node_id in gateways * 450]
        # The gateways find all requests at once, however slow this process is.
        with cluster.pause_nodes(*gateways):
            for connection in connections:
                connection.sendall(f"SALE.MLOOKUP {sale} {' '.join(keys)}\r\n".encode())
        check_peak_memory(cluster, 5)


def test_pages_of_concurrent_exports_fit_into_memory(plan_cluster):
    row_count = 16_000
    cluster = start_small_cluster(plan_cluster, BUDGET_MIB)
    sale = cluster.create_sale(row_count)
    assert claim_keys(cluster, sale, row_count, MAX_KEY_SIZE)
    request = (f"GET /v1/sales/{sale}/seats?limit={row_count} HTTP/1.1\r\nHost: test\r\n"
               f"Authorization: Bearer {cluster.read_token('admin')}\r\n\r\n").encode()
    with ExitStack() as stack:
        # Each `sale export` requests up to 8 pages at a time.
        for connection in [stack.enter_context(connect_socket(cluster)) for _ in range(12 * 8)]:
            connection.sendall(request)
        check_peak_memory(cluster, 5)


def test_hung_follower_causes_no_refusal(plan_cluster, library_path):
    key_count = 200_000
    budget_mib = compute_documented_mib(key_count + TEMPORARY_KEY_COUNT, MAX_KEY_SIZE)
    cluster, _ = start_cluster_with_hung_follower(plan_cluster, library_path, budget_mib)
    assert claim_keys(cluster, cluster.create_sale(key_count), key_count, MAX_KEY_SIZE)
    for _ in range(40):
        extend_log(cluster)


def test_hung_follower_keeps_at_most_one_snapshot(plan_cluster, library_path):
    key_count = 60_000
    cluster, follower = start_cluster_with_hung_follower(plan_cluster, library_path)
    assert claim_keys(cluster, cluster.create_sale(key_count), key_count, MAX_KEY_SIZE)
    state_mib = (key_count + TEMPORARY_KEY_COUNT) * (MAX_KEY_SIZE + 25) // MIB
    # The follower may need its state, and one snapshot beside it.
    max_mib = read_memory_mib(cluster, follower) + 2 * state_mib
    for _ in range(140):
        extend_log(cluster)
        assert read_memory_mib(cluster, follower) <= max_mib


def test_deletion_returns_the_memory_of_voids(plan_cluster):
    key_count = 200_000
    cluster = start_small_cluster(plan_cluster)
    deleted_sale, other_sale = (cluster.create_sale(key_count) for _ in range(2))
    for keys in generate_batches(key_count, MAX_KEY_SIZE):
        assert claim_batch(cluster, deleted_sale, keys)
        void_keys(cluster, deleted_sale, [keys])
        assert claim_batch(cluster, other_sale, keys[:1])
    delete_sale(cluster, deleted_sale)
    max_mib = compute_documented_mib(key_count // BATCH_SIZE, MAX_KEY_SIZE)
    wait_until(lambda: read_shard_memory_mib(cluster) <= max_mib,
               f"every replica uses at most {max_mib} MiB", timeout=8)


def set_available_memory(meminfo_path: Path, size_mib: int) -> None:
    """Overwrites the file in place, because a node may be reading it."""
    meminfo_path.touch()
    with meminfo_path.open("r+") as file:
        file.write(f"MemAvailable: {size_mib << 10:12} kB\n")


def start_with_available_memory(cluster: Cluster, node_id: str, meminfo_path: Path,
                                size_mib: int) -> None:
    set_available_memory(meminfo_path, size_mib)
    cluster.command_prefix = [
        "unshare", "--map-root-user", "--mount", "sh", "-ec",
        'mount --bind "$0" /proc/meminfo; exec setpriv --pdeathsig KILL "$@"', meminfo_path]
    cluster.start_nodes(node_id)


@pytest.mark.usefixtures("require_namespaces")
def test_follower_postpones_a_snapshot_while_its_host_lacks_memory(
        plan_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    cluster, follower = start_cluster_with_keys(plan_cluster, 100_000)
    cluster.kill_nodes(follower)
    shutil.rmtree(cluster.get_data_directory(follower))
    meminfo_path = tmp_path / "meminfo"
    start_with_available_memory(cluster, follower, meminfo_path, 1)
    log_path = cluster.get_log_path(follower)
    wait_until(lambda: re.search("(discarded a partial|installed a) snapshot",
                                 log_path.read_text()), f"{follower} gets a snapshot")
    assert "installed a snapshot" not in log_path.read_text()

    set_available_memory(meminfo_path, 4096)
    cluster.wait_until_healthy()


@expect_failure("a follower keeps its old state while it loads a snapshot", is_strict=False)
@pytest.mark.usefixtures("require_namespaces")
def test_follower_with_memory_for_one_copy_of_the_state_catches_up(
        plan_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    cluster, follower = start_cluster_with_keys(plan_cluster, 600_000)
    host_mib = read_memory_mib(cluster, follower) + SPARE_MIB
    cluster.kill_nodes(follower)
    # After 15 s, the leader keeps only the tail of its log for an absent follower.
    time.sleep(16)
    for _ in range(30):
        extend_log(cluster)
    meminfo_path = tmp_path / "meminfo"
    start_with_available_memory(cluster, follower, meminfo_path, host_mib)

    def has_snapshot() -> bool:
        set_available_memory(meminfo_path, max(0, host_mib - read_memory_mib(cluster, follower)))
        return "installed a snapshot" in cluster.get_log_path(follower).read_text()

    wait_until(has_snapshot, f"{follower} installs a snapshot", timeout=10)
