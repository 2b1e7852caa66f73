"""`status` and `--safe-to-stop` detect faults of a cluster that has no load."""

import contextlib
import itertools
import json
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

from blackbox.deployment import Node
from harness import disks
from harness.cluster import BINARY, Cluster, Shape, run_cluster, wait_until

SHAPE = Shape(gateway_count=2, combiner_counts=(2,), shard_count=1, root_replica_count=3,
              shard_replica_count=3)


@pytest.fixture
def cluster(cluster_directory: Path) -> Iterator[Cluster]:
    with run_cluster(cluster_directory, SHAPE) as running_cluster:
        wait_until(lambda: not run_status(running_cluster, "problems"), "status is healthy")
        yield running_cluster


def run_status(cluster: Cluster, field: str, *arguments: str) -> str:
    """Returns the lines of `field`, which must be empty exactly if the exit code is 0."""
    result = subprocess.run(
        [BINARY, "status", "--json", "--config", cluster.deployment.config_path, *arguments],
        capture_output=True, text=True, timeout=60)
    lines = json.loads(result.stdout)[field]
    assert result.returncode == (1 if lines else 0)
    return "\n".join(lines)


def wait_for_problem(cluster: Cluster, text: str) -> None:
    wait_until(lambda: text in run_status(cluster, "problems"), f"status reports {text!r}")


def get_stop_blockers(cluster: Cluster, node: Node) -> str:
    return run_status(cluster, "reasons", "--safe-to-stop", node.id)


def cut_links(cluster: Cluster, nodes: list[Node], peers: list[Node]) -> str:
    routes = [(node.host, peer.host) for node, peer in itertools.product(nodes, peers)]
    return cluster.firewall.drop_packets(routes + [route[::-1] for route in routes])


@contextlib.contextmanager
def inject_sync_fault(cluster: Cluster, node: Node, fault: str) -> Iterator[None]:
    """Applies `fault`, in the syntax of strace, to each fdatasync of `node`."""
    with subprocess.Popen(
            ["strace", "-f", "-qq", "-o", "/dev/null", "-e", "trace=fdatasync", "-e",
             f"inject=fdatasync:{fault}", "-p", str(cluster.processes[node].pid)]) as tracer:
        try:
            yield
        finally:
            tracer.kill()


def test_partition_between_root_and_shard_is_unhealthy(cluster: Cluster) -> None:
    get_nodes = cluster.deployment.get_nodes
    table = cut_links(cluster, get_nodes("root"), get_nodes("shard"))
    wait_for_problem(cluster, "shard-0-0 has no connection to root-0, root-1, root-2")
    cluster.firewall.delete_table(table)
    wait_until(lambda: not run_status(cluster, "problems"), "status is healthy")


def test_replica_may_not_stop_while_its_peers_are_cut_apart(cluster: Cluster) -> None:
    first, second, third = cluster.deployment.get_nodes("shard")
    cut_links(cluster, [second], [third])
    wait_for_problem(cluster, f"{third.id} has no connection to {second.id}")
    assert f"{second.id} has no connection to {third.id}" in get_stop_blockers(cluster, first)


def test_combiner_may_not_stop_while_a_child_is_cut_off_from_its_backup(cluster: Cluster) -> None:
    first, second = cluster.deployment.get_nodes("combiner")
    cut_links(cluster, cluster.deployment.gateways[:1], [second])
    wait_for_problem(cluster, f"gateway-0 has no connection to {second.id}")
    assert "gateway-0 has no other ready parent" in get_stop_blockers(cluster, first)


def test_combiner_may_not_stop_while_its_backup_is_cut_off_from_a_shard(cluster: Cluster) -> None:
    first, second = cluster.deployment.get_nodes("combiner")
    cut_links(cluster, [second], cluster.deployment.get_nodes("shard"))
    wait_for_problem(cluster, f"{second.id} has no connection to shard-0-0")
    assert "no other parent of gateway-0 reaches" in get_stop_blockers(cluster, first)


def test_replica_may_not_stop_while_the_disk_of_a_peer_hangs(cluster: Cluster) -> None:
    stalled = cluster.find_replica("shard", "follower")
    other = next(node for node in cluster.get_group(stalled) if node != stalled)
    with inject_sync_fault(cluster, stalled, "delay_enter=100s"):
        problem = f"the disk of {stalled.id} completes no write"
        wait_for_problem(cluster, problem)
        assert problem in get_stop_blockers(cluster, other)
    wait_until(lambda: not run_status(cluster, "problems"), "status is healthy")


def test_replica_may_not_stop_while_the_syncs_of_a_peer_exceed_2_s(cluster: Cluster) -> None:
    slow_replica = cluster.find_replica("root", "follower")
    leader = cluster.find_replica("root", "leader")
    with inject_sync_fault(cluster, slow_replica, "delay_enter=2500ms"):
        time.sleep(5)
        assert slow_replica.id in get_stop_blockers(cluster, leader)


def test_follower_whose_disk_hangs_may_stop(cluster: Cluster) -> None:
    stalled = cluster.find_replica("root", "follower")
    with inject_sync_fault(cluster, stalled, "delay_enter=100s"):
        wait_for_problem(cluster, f"the disk of {stalled.id} completes no write")
        cluster.deployment.create_sale("sale", 10)
        wait_for_problem(cluster, "the group root has 2 of 3 replicas caught up")
        wait_until(lambda: not get_stop_blockers(cluster, stalled), "the follower is safe to stop")


def test_root_that_has_lost_its_only_sale_is_unhealthy(cluster: Cluster) -> None:
    roots = cluster.deployment.get_nodes("root")

    def copy_root_disks(source_suffix: str, target_suffix: str) -> None:
        cluster.kill_nodes(roots)
        for node in roots:
            directory = cluster.get_data_directory(node)
            disks.copy_directory(directory.with_suffix(source_suffix),
                                 directory.with_suffix(target_suffix))
        for node in roots:
            cluster.start_node(node)

    copy_root_disks("", ".backup")
    cluster.deployment.create_sale("sale", 10)
    cluster.deployment.call_api("GET", "/v1/sales/sale")
    copy_root_disks(".backup", "")
    wait_for_problem(cluster, "the group root has lost commits")
