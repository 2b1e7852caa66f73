"""Every node shares one core with busy processes, while clients overload the cluster and retry."""

import os
import time
from contextlib import contextmanager

import pytest

from blackbox.measurements import get_alarm_delays
from harness.cluster import BINARY
from harness.experiment import MIXED_TRAFFIC, READ_TRAFFIC, UNLIMITED_CAPACITY, run_experiment
from harness.faults import Pause
from harness.flood import run_flood
from harness.namespace import run_command
from harness.scenarios import FAULT_SECONDS, prepare_sell_outs, start_sell_outs
from harness.starvation import reserve_core, run_busy_processes, set_affinity

BUSY_PROCESS_COUNT = 4
SEVERE_BUSY_PROCESS_COUNT = 32
FLOOD_CONNECTIONS_PER_GATEWAY = 8
GROUPS = (("root", 0), ("shard", 0), ("shard", 1))


@pytest.fixture
def experiment(cluster_directory, seed):
    with run_experiment(cluster_directory, seed) as experiment:
        experiment.create_sale("steady", traffic=MIXED_TRAFFIC)
        experiment.create_sale("counted", traffic=READ_TRAFFIC)
        experiment.deployment.create_sale("flood", UNLIMITED_CAPACITY * 10)
        yield experiment


@contextmanager
def starve_cluster(experiment, busy_process_count):
    """The clients keep every core of the test. On exit, so do the nodes again."""
    deployment, cores = experiment.deployment, sorted(os.sched_getaffinity(0))
    pids = [process.pid for process in experiment.cluster.processes.values()]
    with reserve_core(experiment.generator.choice(cores)) as starved_cores:
        set_affinity(pids, starved_cores)
        with (run_busy_processes(busy_process_count, starved_cores),
              run_flood(deployment, deployment.gateways * FLOOD_CONNECTIONS_PER_GATEWAY, "flood",
                        attempts_per_key=2) as flood):
            yield
        set_affinity(pids, cores)
    assert flood.count_replies("overloaded") + flood.count_replies("unavailable") > 0


def sell_out_while_starved(experiment, busy_process_count):
    rounds = [prepare_sell_outs(experiment, f"round-{index}") for index in range(3)]
    with starve_cluster(experiment, busy_process_count):
        for sales in rounds:
            time.sleep(2)
            start_sell_outs(experiment, sales)
        time.sleep(FAULT_SECONDS)


def sum_terms(cluster):
    return sum(cluster.deployment.fetch_status(cluster.find_replica(role, "leader", shard))["term"]
               for role, shard in GROUPS)


def verify_sales(experiment):
    experiment.wait_for_progress("steady")
    history = experiment.verify_history()
    print(f"longest alarm delay: {max(get_alarm_delays(history)):.2f} s")
    export = run_command(BINARY, "sale", "export", "flood", "--config",
                         experiment.deployment.config_path)
    keys = [line.split(",")[1] for line in export.splitlines()[1:]]
    assert 0 < len(keys) == len(set(keys)), "a key of the flood has two seats"


def test_starved_cluster_keeps_its_promises_and_its_leaders(experiment):
    initial_terms = sum_terms(experiment.cluster)
    sell_out_while_starved(experiment, BUSY_PROCESS_COUNT)
    election_count = sum_terms(experiment.cluster) - initial_terms
    print(f"elections: {election_count}")
    verify_sales(experiment)
    # A stalled disk can cause a single election. The fault is that they repeat.
    assert election_count <= len(GROUPS)


@pytest.mark.parametrize("target", ["root_leader", "shard_leader", "combiner"])
def test_starved_cluster_still_replaces_a_paused_node(experiment, target):
    """The timeouts that grow under overload must leave time for the alarm."""
    cluster = experiment.cluster
    sales = prepare_sell_outs(experiment)
    with starve_cluster(experiment, BUSY_PROCESS_COUNT):
        time.sleep(3)
        fault = Pause(cluster, cluster.find_target(target), experiment.generator)
        start_sell_outs(experiment, sales)
        interval = experiment.inject_fault("pause", fault)
        time.sleep(FAULT_SECONDS)
        experiment.repair_fault(fault, interval)
    verify_sales(experiment)


def test_severely_starved_cluster_stays_exact_and_recovers(experiment):
    """Each node has about 2.5% of the core, which the time bounds must not notice."""
    sell_out_while_starved(experiment, SEVERE_BUSY_PROCESS_COUNT)
    verify_sales(experiment)
