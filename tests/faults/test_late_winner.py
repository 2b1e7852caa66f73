"""The order of the winners' replies and the alarm."""

import signal
import time

import pytest

from blackbox.history import Operation
from harness.cluster import wait_until
from harness.experiment import Experiment


@pytest.mark.xfail(strict=False, raises=AssertionError,
                   reason="the alarm cannot tell a paused gateway from a dead one")
def test_winner_at_a_slow_gateway_hears_before_the_alarm(experiment: Experiment) -> None:
    cluster, gateway = experiment.cluster, experiment.deployment.gateways[0]
    experiment.create_sale("show", 1)
    assert experiment.workload.execute_operation(
        Operation("lookup", "show", gateway.id, key="winner")).outcome == "no_seat"
    claim = Operation("claim", "show", gateway.id, key="winner")
    roots = experiment.deployment.get_nodes("root")
    for node in roots:
        cluster.signal_node(node, signal.SIGSTOP)
    experiment.workload.send_operations([claim])
    time.sleep(0.1)
    cluster.signal_node(gateway, signal.SIGSTOP)
    for node in roots:
        cluster.signal_node(node, signal.SIGCONT)
    # The claim's deadline and the alarm's bound both leave time for this delay.
    time.sleep(1)
    cluster.signal_node(gateway, signal.SIGCONT)
    wait_until(lambda: claim.end, "the claim has an outcome")
    experiment.wait_for_alarms("show")
    assert claim.outcome == "ok"
    alarm_time = min(alarm.end for alarm in experiment.select_operations("subscribe", "show", "ok"))
    assert claim.earliest_end <= alarm_time, "the winner heard after the alarm"
