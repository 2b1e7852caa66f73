"""A leader hands over if its syncs are slow, unless its followers' are slow too."""

import subprocess
import time
from pathlib import Path

import pytest

from claim_load import ClaimLoad
from local_cluster import wait_until
from test_node import get_status

HANDOVER_MESSAGE = "most followers sync far faster"


@pytest.fixture(scope="module")
def library_path(tmp_path_factory):
    path = tmp_path_factory.mktemp("library") / "slow_sync.so"
    source_path = Path(__file__).with_name("slow_sync.cpp")
    subprocess.run(["c++", "-std=c++20", "-shared", "-fPIC", "-o", path, source_path], check=True)
    return path


@pytest.fixture
def cluster(plan_cluster, library_path):
    cluster = plan_cluster(gateways=2, shards=1)
    cluster.command_prefix = [
        "env", f"LD_PRELOAD={library_path}", f"SYNC_DELAY_DIRECTORY={cluster.directory}"]
    cluster.start_cluster()
    return cluster


def set_sync_delay(cluster, node_id, delay_ms):
    (cluster.directory / str(cluster.processes[node_id].pid)).write_text(str(delay_ms))


def find_leader(cluster, role):
    return next((node_id for node_id in cluster.list_nodes(role)
                 if get_status(cluster, node_id)["raft_state"] == "leader"), None)


@pytest.mark.parametrize("role, delay_ms", [
    ("shard", 30), ("shard", 250), ("shard", 400), ("root", 100)])
def test_slow_leader_hands_over(cluster, role, delay_ms):
    with ClaimLoad(cluster) as load:
        leader = wait_until(lambda: find_leader(cluster, role), "a replica leads")
        set_sync_delay(cluster, leader, delay_ms)
        start_time = time.monotonic()
        wait_until(lambda: find_leader(cluster, role) not in (leader, None),
                   "another replica leads", timeout=10)
        print(f"the handover took {time.monotonic() - start_time:.2f} s")
        load.wait_for_claims()


@pytest.mark.parametrize("delay_ms", [30, 400])
def test_leader_stays_when_every_disk_is_slow(cluster, delay_ms):
    replicas = cluster.list_nodes("shard")
    # With a file for each replica, a stall between two writes would slow only the leader's disk.
    delay_path = cluster.directory / "shared-delay"
    for node_id in replicas:
        (cluster.directory / str(cluster.processes[node_id].pid)).symlink_to(delay_path)
    with ClaimLoad(cluster, retried_statuses=(429, 503)):
        delay_path.write_text(str(delay_ms))
        time.sleep(3)
        delay_path.unlink()
    for node_id in replicas:
        log = cluster.get_log_path(node_id).read_text()
        assert HANDOVER_MESSAGE not in log and "its sync outlasted" not in log
