"""Known issues of the README that need this harness. Each test is expected to fail."""

import itertools
import os
import random
from contextlib import suppress
from pathlib import Path

import pytest

from blackbox.checks import check_history
from blackbox.deployment import Node
from harness.cluster import Cluster, Shape, run_cluster, wait_until
from harness.experiment import Experiment
from harness.faults import Partition
from test_checker import make_history, make_operation
from test_starvation import (BUSY_PROCESS_COUNT, experiment,  # noqa: F401
                             sell_out_while_starved, verify_sales)

# Beside BUSY_PROCESS_COUNT busy processes, each node gets about 1/150 of the core.
STARVED_NICENESS = 16


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="with one shard down, two root "
                   "failovers in a row stop the other shards too")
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


def set_niceness(cluster: Cluster, niceness: int) -> None:
    for process in cluster.processes.values():
        for thread_id in os.listdir(f"/proc/{process.pid}/task"):
            # A thread can end after the listing, and only root may decrease the niceness.
            with suppress(ProcessLookupError, PermissionError):
                os.setpriority(os.PRIO_PROCESS, int(thread_id), niceness)


# The harness's own requests can time out too.
@pytest.mark.xfail(strict=False, raises=(AssertionError, OSError, RuntimeError),
                   reason="under severe CPU starvation, alarms and replies take longer than 2 s")
def test_severely_starved_cluster_keeps_its_time_bounds(
        experiment: Experiment) -> None:  # noqa: F811
    """Starves the nodes by their niceness, since more busy processes would disturb other tests."""
    set_niceness(experiment.cluster, STARVED_NICENESS)
    sell_out_while_starved(experiment, BUSY_PROCESS_COUNT)
    set_niceness(experiment.cluster, 0)
    verify_sales(experiment)


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="the checker accepts a reply 0.9 s after the request's deadline of 2 s")
def test_checker_reports_a_reply_after_the_deadline() -> None:
    history = make_history()
    history.operations.append(make_operation("read", 5, "unavailable", duration=2.9))
    assert [violation.rule for violation in check_history(history)] == ["missed_deadline"]
