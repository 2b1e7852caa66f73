"""Faults that combine a slow disk with a cut or a pause.

See "Cuts" and the leader's resignation in docs/replication.md.
"""

import random
import subprocess
import time
import uuid
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from blackbox.deployment import Node
from harness.cluster import Cluster, Shape, run_cluster, wait_until
from harness.faults import Partition, Pause, Terminate

SHAPE = Shape(gateway_count=2, combiner_counts=(0,), shard_count=1, root_replica_count=3,
              shard_replica_count=3)
SALE = "show"
# A cut may move the lead to the slow follower, and its disk to the healthy one. One term is spare.
MAX_TERM_COUNT = 3
# The documented 300 ms until the resignation, and 500 ms for the election.
MAX_STALL_SECONDS = 0.8


@contextmanager
def delay_syncs(cluster: Cluster, node: Node, delay_ms: int) -> Iterator[None]:
    """Delays each fdatasync of `node` by `delay_ms`."""
    process_id = cluster.processes[node].pid
    thread_directory = Path(f"/proc/{process_id}/task")
    with subprocess.Popen(
            ["strace", "-f", "-qq", "-o", "/dev/null", "-e", "trace=fdatasync", "-e",
             f"inject=fdatasync:delay_enter={delay_ms}ms", "-p", str(process_id)]) as tracer:
        try:
            wait_until(lambda: all(f"TracerPid:\t{tracer.pid}\n" in path.read_text()
                                   for path in thread_directory.glob("*/status")),
                       f"strace has attached to {node.id}", 3)
            yield
        finally:
            tracer.kill()


def measure_longest_stall(cluster: Cluster, seconds: float) -> float:
    """Claims seats at the last gateway for `seconds`. Returns the longest time without a grant."""
    deployment = cluster.deployment
    grant_times = [time.monotonic()]
    while time.monotonic() < grant_times[0] + seconds:
        status, _ = deployment.send_request(
            deployment.gateways[-1], "POST", f"/v1/sales/{SALE}/claims", timeout=3,
            headers={"Idempotency-Key": uuid.uuid4().hex})
        assert status in (200, 429, 503), f"a claim got status {status}"
        if status == 200:
            grant_times.append(time.monotonic())
        time.sleep(0.01)
    return max(end - start for start, end in zip(grant_times, [*grant_times[1:], time.monotonic()]))


def transfer_leadership(cluster: Cluster, successor: Node, generator: random.Random) -> None:
    """Restarts leaders until `successor` leads. Each hands over to the next replica index."""
    def restart_other_leader() -> bool:
        cluster.wait_until_healthy(cluster.get_group(successor))
        leader = cluster.find_replica(successor.role, "leader")
        if leader != successor:
            restart = Terminate(cluster, leader, generator)
            restart.inject_fault()
            restart.repair_fault()
        return leader == successor
    wait_until(restart_other_leader, f"{successor.id} leads", 6)


def test_healthy_replica_succeeds_a_cut_off_leader_despite_a_slow_follower(
        cluster_directory: Path, seed: int) -> None:
    with run_cluster(cluster_directory, SHAPE) as cluster:
        deployment, generator = cluster.deployment, random.Random(seed)
        # The slow replica has the lowest index, and the cut-off one the next.
        slow, cut_off, healthy = deployment.get_nodes("root")
        transfer_leadership(cluster, cut_off, generator)
        deployment.create_sale(SALE, 1_000_000)
        with delay_syncs(cluster, slow, 40):
            measure_longest_stall(cluster, 3)
            assert cluster.find_target("root_leader") == cut_off, "the lead moved before the cut"
            first_term = deployment.fetch_status(cut_off)["term"]
            Partition(cluster, cut_off, generator,
                      is_peer=lambda peer: peer == deployment.gateways[0]).inject_fault()
            measure_longest_stall(cluster, 8)
            leader = cluster.find_target("root_leader")
            term_count = deployment.fetch_status(leader)["term"] - first_term
        assert leader == healthy and term_count <= MAX_TERM_COUNT, (
            f"{leader.id} leads after {term_count} terms")


def test_stalled_leader_resigns_in_time_after_a_short_follower_pause(
        cluster_directory: Path, seed: int) -> None:
    with run_cluster(cluster_directory, SHAPE) as cluster:
        cluster.deployment.create_sale(SALE, 1_000_000)
        group = cluster.deployment.get_nodes("shard")
        cluster.wait_until_healthy(group)
        pause = Pause(cluster, cluster.find_target("shard_follower"), random.Random(seed))
        pause.inject_fault()
        measure_longest_stall(cluster, 1.5)
        pause.repair_fault()
        cluster.wait_until_healthy(group)
        # The follower catches up. Claims would make the average of its sync delay decay.
        time.sleep(3)
        with delay_syncs(cluster, cluster.find_target("shard_leader"), 10_000):
            stall_seconds = measure_longest_stall(cluster, 3)
        assert stall_seconds <= MAX_STALL_SECONDS, f"no seat was granted for {stall_seconds:.2f} s"
