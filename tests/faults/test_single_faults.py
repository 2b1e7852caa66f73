"""Every fault on every role, during one sale, at the sell-out of others and at capacity - 1."""

import pytest

from blackbox.history import get_time
from blackbox.measurements import get_claim_latencies
from blackbox.workload import Traffic
from harness.experiment import MIXED_TRAFFIC, READ_TRAFFIC
from harness.faults import FAULT_CASES
from harness.scenarios import run_single_fault

HELD_CAPACITY = 50


@pytest.mark.parametrize("name, target", FAULT_CASES)
def test_single_fault(experiment, name, target):
    cluster = experiment.cluster
    experiment.create_sale("steady", traffic=MIXED_TRAFFIC)
    experiment.create_sale("counted", traffic=READ_TRAFFIC)
    experiment.create_sale("held", HELD_CAPACITY, Traffic(replay_rate=30, read_rate=20),
                           sold_count=HELD_CAPACITY - 1)

    node, interval = run_single_fault(experiment, name, target)

    experiment.wait_for_progress("steady")
    if node.role in ("root", "shard"):
        # With a peer down, every commit needs the repaired replica.
        leader = cluster.find_replica(node.role, "leader")
        peer = leader if leader != node else cluster.find_replica(node.role, "follower")
        cluster.record_message_peaks()
        experiment.record_fault(f"kill {peer.id}")
        cluster.kill_nodes([peer])
        experiment.wait_for_progress("steady")
    assert not experiment.select_operations("subscribe", "held", "ok")
    assert not experiment.select_operations("claim", "held", "sold_out")
    experiment.workload.schedule_claims([("held", get_time())] * 8)
    history = experiment.verify_history()

    assert all(ledger.summary["remaining"] == 0
               for sale, ledger in history.ledgers.items() if sale not in ("steady", "counted"))
    # Failover, not the repair, must have answered the claims that met the fault.
    latencies = get_claim_latencies(history, interval.start, interval.start + 0.5, [node.id])
    assert latencies
    assert not [entry for entry in latencies
                if entry.first_attempt.scheduled + entry.seconds > interval.end][:3]
