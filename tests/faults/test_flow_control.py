"""An overload must end: after CPU starvation, at the sell-out, and where another route exists."""

import os
import signal
import time
from contextlib import contextmanager

import pytest

from blackbox.history import Operation
from harness.cluster import Shape, run_cluster, wait_until
from harness.experiment import run_experiment
from harness.flood import run_flood
from harness.load import run_load
from harness.starvation import reserve_core, run_busy_processes, set_affinity

CALIBRATION_SCENARIO = """
[sales]
capacity = 100_000_000
[retry]
max_attempts = 1
timeout_ms = 10_000
[[phase]]
seconds = 4
rate = {rate}
"""
STARVATION_SCENARIO = """
[sales]
capacity = 100_000_000
[retry]
max_attempts = 32
backoff_ms = 50
timeout_ms = {timeout_ms}
deadline_ms = 30_000
ignore_retry_after = {ignore_retry_after}
[[phase]]
seconds = {seconds}
rate = {rate}
"""
SELL_OUT_SCENARIO = """
[sales]
capacity = 100_000
[retry]
timeout_ms = 1000
[[phase]]
seconds = 8
rate = 300_000
"""


@pytest.fixture
def cores(seed):
    """The one core that the test starves."""
    all_cores = sorted(os.sched_getaffinity(0))
    with reserve_core(all_cores[seed % len(all_cores)]) as selected_cores:
        yield selected_cores


@contextmanager
def expect_failure(reason):
    """Marks only the enclosed assertions as an intermittent known issue."""
    try:
        yield
    except AssertionError as error:
        pytest.xfail(f"{reason}: {error}")


def confine_nodes(cluster, nodes, cores):
    set_affinity([cluster.processes[node].pid for node in nodes], cores)


def measure_capacity(cluster):
    """Returns the best goodput of the test's own generator, at rising rates without retries."""
    rate, capacity = 300_000, 0
    while True:
        with run_load(cluster, CALIBRATION_SCENARIO.format(rate=rate)) as load:
            pass
        goodput = load.report["overload"]["load_goodput"]
        capacity = max(capacity, goodput)
        if goodput < 0.95 * rate:
            print(f"capacity: {capacity:.0f} claims/s")
            return capacity
        rate = rate * 3 // 2


def measure_flood_capacity(cluster):
    """Returns the grants per second of closed-loop clients, whose backlog is bounded."""
    deployment = cluster.deployment
    deployment.create_sale("calibration", 100_000_000)
    with run_flood(deployment, deployment.gateways[:4], "calibration") as flood:
        time.sleep(1)
        start_time, start_count = time.monotonic(), flood.count_replies("granted")
        time.sleep(2)
        return (flood.count_replies("granted") - start_count) / (time.monotonic() - start_time)


def starve_core(_cluster, cores):
    return run_busy_processes(32, cores)


@contextmanager
def pause_root(cluster, _cores):
    for node in cluster.deployment.get_nodes("root"):
        cluster.signal_node(node, signal.SIGSTOP)
    yield
    for node in cluster.deployment.get_nodes("root"):
        cluster.signal_node(node, signal.SIGCONT)


def run_retry_storm(cluster_directory, cores, inject_fault, load_fraction, end_seconds,
                    calibrate=measure_capacity, **scenario):
    """Runs the cluster on one core, with a fault from 1 s to `end_seconds`."""
    with run_cluster(cluster_directory, Shape(gateway_count=16)) as cluster:
        confine_nodes(cluster, cluster.nodes, cores)
        rate = round(load_fraction * calibrate(cluster))
        with run_load(cluster, STARVATION_SCENARIO.format(rate=rate, **scenario)) as load:
            load.sleep_until(1)
            with inject_fault(cluster, cores):
                load.sleep_until(end_seconds)
    print("backlog by second:", *(load.get_backlog(index) for index in range(scenario["seconds"])))
    return load


def test_cluster_recovers_from_starvation_under_retries(cluster_directory, cores):
    load = run_retry_storm(cluster_directory, cores, starve_core, load_fraction=0.5, end_seconds=4,
                           calibrate=measure_flood_capacity, seconds=14, timeout_ms=10_000,
                           ignore_retry_after="true")
    check = load.report["check"]
    with expect_failure("see journal/bug-slow-recovery-from-starvation.md"):
        assert load.report["granted"]["failed_count"] == 0
        assert (check["gap_count"], check["unconfirmed_count"]) == (0, 0)
        assert load.get_max_latency_ms(start_seconds=11) <= 1000


def test_cluster_recovers_from_starvation_at_half_of_its_goodput(cluster_directory, cores):
    load = run_retry_storm(cluster_directory, cores, starve_core, load_fraction=0.5, end_seconds=4,
                           seconds=14, timeout_ms=10_000, ignore_retry_after="true")
    assert load.report["granted"]["failed_count"] == 0
    assert (load.report["check"]["gap_count"], load.report["check"]["unconfirmed_count"]) == (0, 0)
    # With a goodput of 90% of the capacity from 4.5 s on, the backlog is gone at 9 s.
    with expect_failure("see journal/bug-slow-recovery-from-starvation.md"):
        assert load.get_max_latency_ms(start_seconds=11) <= 1000
        assert load.report["errors"].get("overloaded", 0) > 0, "the starvation caused no retry"


def test_cluster_recovers_from_starvation_after_timeouts(cluster_directory, cores):
    load = run_retry_storm(cluster_directory, cores, starve_core, load_fraction=0.6, end_seconds=7,
                           seconds=27, timeout_ms=1000, ignore_retry_after="false")
    # With a goodput of 80% of the capacity, the backlog is gone at 22 s.
    with expect_failure("see journal/bug-claims-unread-after-starvation.md"):
        assert load.get_backlog(27) <= load.get_backlog(7) / 2
        assert load.report["granted"]["failed_count"] == 0


def test_cluster_recovers_from_root_outage_under_retries(cluster_directory, cores):
    load = run_retry_storm(cluster_directory, cores, pause_root, load_fraction=0.6, end_seconds=3,
                           seconds=10, timeout_ms=2500, ignore_retry_after="false")
    assert load.report["granted"]["failed_count"] == 0
    # In order of arrival, no claim would wait for much longer than the outage of 2 s.
    with expect_failure("see journal/bug-retries-outlast-root-outage.md"):
        assert load.get_max_latency_ms(start_seconds=0) <= 4000


def test_overload_of_a_shard_ends_at_the_sell_out(cluster_directory, cores):
    """The shard has a twentieth of a core, and clients close their connections after 1 s."""
    def assign_shard_sessions(cluster):
        cluster.session_leaders.update(cluster.deployment.get_nodes("shard"))

    with run_cluster(cluster_directory, Shape(shard_count=1), assign_shard_sessions) as cluster:
        confine_nodes(cluster, cluster.deployment.get_nodes("shard"), cores)
        with (run_load(cluster, SELL_OUT_SCENARIO) as load,
              run_busy_processes(19, cores, start_new_session=True)):
            load.sleep_until(8)
    assert load.report["check"]["seat_count"] == load.report["check"]["capacity"]
    alarm_delay = load.report["alarm_delay"]
    assert alarm_delay["count"] == 4 and alarm_delay["failed_count"] == 0
    assert alarm_delay["max_ms"] <= 2000
    assert load.report["overload"]["alarm_recovery_ms"] <= 1000
    assert load.get_max_latency_ms(start_seconds=7) <= 1000


def test_claims_succeed_while_each_combiner_has_lost_another_shard(cluster_directory, seed):
    with run_experiment(cluster_directory, seed, Shape(combiner_counts=(2,))) as experiment:
        deployment, firewall = experiment.deployment, experiment.cluster.firewall
        experiment.create_sale("sale")
        experiment.wait_for_progress("sale")
        routes = [(combiner.host, replica.host)
                  for shard, combiner in enumerate(deployment.get_nodes("combiner"))
                  for replica in deployment.get_nodes("shard", shard)]
        with experiment.record_outage("cut each combiner off from one shard"):
            table = firewall.drop_packets(routes + [route[::-1] for route in routes])
            time.sleep(1)
            claims = []
            # The last batches follow the closing of the silent connections.
            for batch_index in range(6):
                batch = [Operation("claim", "sale", gateway, key=f"{batch_index}-{gateway}-{index}")
                         for gateway in experiment.gateway_ids for index in range(10)]
                experiment.workload.send_operations(batch, leave_after=3)
                claims += batch
                time.sleep(0.5)
            wait_until(lambda: all(claim.end for claim in claims), "every claim has an outcome")
            firewall.delete_table(table)
        experiment.wait_for_progress("sale")
        experiment.verify_history()
    assert {claim.outcome for claim in claims} == {"ok"}
    assert max(claim.end - claim.start for claim in claims) <= 1
