"""The root's leadership moves while a shard is down. See "Verified logs" in docs/replication.md."""

import itertools
import random
from pathlib import Path

from blackbox.deployment import Node
from harness.cluster import Shape, run_cluster, wait_until
from harness.faults import Partition


def test_shard_serves_after_two_root_failovers_while_another_is_down(
        cluster_directory: Path, seed: int) -> None:
    with run_cluster(cluster_directory, Shape(gateway_count=1, combiner_counts=(2,))) as cluster:
        deployment, key_numbers = cluster.deployment, itertools.count()
        deployment.create_sale("show", 1_000_000)

        def is_any_key_granted() -> bool:
            keys = [f"key-{next(key_numbers)}" for _ in range(30)]
            status, reply = deployment.send_request(
                deployment.gateways[0], "POST", "/v1/sales/show/batch/claim", {"keys": keys}, 60)
            return status == 200 and any(row["code"] == "granted" for row in reply["outcomes"])

        def find_successor(leader: Node) -> Node:
            return wait_until(lambda: next(
                (node for node in deployment.get_nodes("root") if node != leader
                 and deployment.fetch_status(node).get("raft_state") == "leader"), None),
                f"{leader.id} has a successor")

        cluster.kill_nodes(deployment.get_nodes("shard", 1))
        first_cut = Partition(cluster, cluster.find_target("root_leader"), random.Random(seed))
        first_cut.inject_fault()
        second_cut = Partition(cluster, find_successor(first_cut.node), random.Random(seed))
        wait_until(is_any_key_granted, "shard 0 grants a seat after the first failover")
        # The first leader returns without having heard from the second one.
        second_cut.inject_fault()
        first_cut.repair_fault()
        find_successor(second_cut.node)
        second_cut.repair_fault()
        wait_until(is_any_key_granted, "shard 0 grants a seat after the second failover", 6)
