"""The checks of the request deadline and of peak.py's targets can fail."""

import signal
import time
from dataclasses import replace

import pytest

from blackbox.checks import CheckOptions
from blackbox.history import Operation, get_time
from harness.delay_monitor import SAMPLE_SECONDS
from harness.experiment import Experiment
from harness.peak_targets import list_missed_targets
from test_checker import get_rules, make_history, make_operation


@pytest.mark.parametrize("duration, gateway_delay, has_gateway_delays, is_reported", [
    (1.99, 0.0, True, False), (2.01, 0.0, True, True), (2.9, 0.0, True, True),
    (2.4, 0.5, True, False), (2.6, 0.5, True, True), (3.1, 2.0, True, True),
    (2.9, 0.0, False, False), (3.1, 0.0, False, True)])
def test_checker_reports_a_reply_after_the_deadline(
        duration: float, gateway_delay: float, has_gateway_delays: bool, is_reported: bool) -> None:
    history = make_history()
    history.operations.append(replace(make_operation("read", 5, "unavailable", duration=duration),
                                      gateway_delay=gateway_delay))
    assert get_rules(history, CheckOptions(has_gateway_delays=has_gateway_delays)) == (
        {"missed_deadline"} if is_reported else set())


def test_monitor_measures_the_pause_of_a_gateway(experiment: Experiment) -> None:
    gateway, pause_seconds = experiment.deployment.gateways[0], 0.5
    operation = Operation("read", "sale", gateway.id, start=get_time())
    experiment.cluster.signal_node(gateway, signal.SIGSTOP)
    time.sleep(pause_seconds)
    experiment.cluster.signal_node(gateway, signal.SIGCONT)
    operation.end = get_time()
    time.sleep(pause_seconds)
    experiment.delay_monitor.assign_delays([operation])
    assert operation.gateway_delay >= pause_seconds - 2 * SAMPLE_SECONDS


@pytest.mark.parametrize("achieved_rate, stall_ms, overload_seconds, miss_count", [
    (900, "2000.0", 0, 0), (899, "100.0", 0, 1), (1000, "2000.1", 0, 1), (1, "inf", 0, 2),
    (300, "6000.0", 2, 0), (300, "6000.1", 2, 1), (1000, "", 0, 1)])
def test_peak_targets_bound_the_rate_and_the_stall(
        achieved_rate: int, stall_ms: str, overload_seconds: float, miss_count: int) -> None:
    report = (f"rate         {achieved_rate}/s achieved of 1000/s offered at peak\n"
              f"stall        {stall_ms} ms\n")
    assert len(list_missed_targets(report, overload_seconds)) == miss_count
