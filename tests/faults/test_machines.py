"""Faults of a whole machine of a compact cluster: its gateway and one replica of every group."""

import signal
import time
from itertools import product

import pytest

from blackbox.history import get_time
from harness.checkouts import HOLD_SECONDS, record_checkout
from harness.cluster import DEFAULT_REPLICA_COUNT, Shape
from harness.experiment import MIXED_TRAFFIC, run_experiment
from harness.libraries import use_every_client
from harness.scenarios import FAULT_SECONDS, prepare_sell_outs, start_sell_outs

SHAPE = Shape(gateway_count=DEFAULT_REPLICA_COUNT, combiner_counts=(0,))
pytestmark = pytest.mark.usefixtures("library_drivers")


def list_machines(cluster, target):
    """Returns the nodes of each machine, gateway first. The first machine has `target`."""
    deployment, node = cluster.deployment, cluster.find_target(target)
    shards = [deployment.get_nodes("shard", shard) for shard in range(SHAPE.shard_count)]
    return sorted(zip(deployment.gateways, deployment.get_nodes("root"), *shards),
                  key=lambda machine: node not in machine)


def cut_links(cluster, left_nodes, right_nodes, percent=100):
    pairs = [(left.host, right.host) for left, right in product(left_nodes, right_nodes)]
    return cluster.firewall.drop_packets([*pairs, *(pair[::-1] for pair in pairs)], percent)


def wait_for_service(experiment, machines):
    time.sleep(FAULT_SECONDS)
    experiment.wait_for_progress("steady", [machine[0].id for machine in machines])


def crash_machine_silently(experiment, machine, others):
    cluster = experiment.cluster
    interval = experiment.record_fault("crash a machine", [machine[0].id])
    table = cut_links(cluster, machine, sum(others, ()))
    cluster.kill_nodes(machine)
    wait_for_service(experiment, others)
    cluster.firewall.delete_table(table)
    for node in machine:
        cluster.start_node(node)
    cluster.wait_until_ready()
    interval.end = get_time()


def pause_machine(experiment, machine, others):
    interval = experiment.record_fault("pause a machine", [machine[0].id], [machine[0].id])
    for node in machine:
        experiment.cluster.signal_node(node, signal.SIGSTOP)
    wait_for_service(experiment, others)
    for node in machine:
        experiment.cluster.signal_node(node, signal.SIGCONT)
    interval.end = get_time()


def isolate_machine(experiment, machine, others):
    """Clients still reach its gateway, and that gateway the former leader."""
    interval = experiment.record_fault("isolate a machine", unreachable=[machine[0].id])
    table = cut_links(experiment.cluster, machine, sum(others, ()))
    partition = experiment.record_fault("partition in effect")
    partition.isolated_gateways = [machine[0].id]
    wait_for_service(experiment, others)
    partition.end = get_time()
    experiment.cluster.firewall.delete_table(table)
    interval.end = get_time()


def cut_two_machines(experiment, machine, others):
    """Every gateway reaches a majority, so none is exempt from a time bound."""
    table = cut_links(experiment.cluster, machine, others[0])
    wait_for_service(experiment, [machine, *others])
    experiment.cluster.firewall.delete_table(table)


def cut_gateways_cyclically(experiment, machine, others):
    """Each gateway loses the next machine's replicas, so no leader reaches every gateway."""
    machines = [machine, *others]
    tables = [cut_links(experiment.cluster, left[:1], right[1:])
              for left, right in zip(machines, [*others, machine])]
    wait_for_service(experiment, machines)
    for table in tables:
        experiment.cluster.firewall.delete_table(table)


@pytest.mark.parametrize("target", ["root_leader", "shard_leader"])
@pytest.mark.parametrize("run_fault", [crash_machine_silently, pause_machine, isolate_machine,
                                       cut_two_machines, cut_gateways_cyclically])
def test_machine_fault_at_the_sell_out(cluster_directory, seed, run_fault, target):
    with (run_experiment(cluster_directory, seed, SHAPE) as experiment,
          record_checkout(experiment) as checkout):
        use_every_client(experiment.workload)
        experiment.create_sale("steady", traffic=MIXED_TRAFFIC)
        sales = prepare_sell_outs(experiment)
        time.sleep(2 * HOLD_SECONDS)
        machine, *others = list_machines(experiment.cluster, target)
        start_sell_outs(experiment, sales)
        run_fault(experiment, machine, others)
        experiment.wait_for_progress("steady")
        experiment.verify_history()
        checkout.verify_history()


def test_lossy_machine_deposes_no_healthy_leader(cluster_directory, seed):
    with run_experiment(cluster_directory, seed, SHAPE) as experiment:
        experiment.create_sale("steady")
        machine, *others = list_machines(experiment.cluster, "root_follower")

        def sum_terms():
            return sum(experiment.deployment.fetch_status(node)["term"] for node in others[0][1:])

        with experiment.record_outage("one machine loses packets"):
            table = cut_links(experiment.cluster, machine, sum(others, ()), percent=20)
            time.sleep(10)
            initial_term_sum = sum_terms()
            time.sleep(20)
            election_count = sum_terms() - initial_term_sum
            experiment.cluster.firewall.delete_table(table)
        assert election_count == 0
