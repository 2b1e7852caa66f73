"""Fault schedules that the tests, the benchmark and the soak run share."""

import time

from blackbox.deployment import Node
from blackbox.history import FaultInterval, get_time
from blackbox.workload import Traffic

from .experiment import Experiment
from .faults import FAULTS, Fault, back_up_replica

FAULT_SECONDS = 3.0  # Longer than the alarm bound, so that the repair cannot satisfy it.
_SELL_OUT_SALE_COUNT = 20
_SELL_OUT_SPACING_SECONDS = 0.002
_SELL_OUT_CAPACITY = 12


def prepare_sell_outs(experiment: Experiment, prefix: str = "sell-out") -> list[str]:
    """Creates small sales and sells half of each."""
    sales = [f"{prefix}-{index}" for index in range(_SELL_OUT_SALE_COUNT)]
    for sale in sales:
        experiment.create_sale(sale, _SELL_OUT_CAPACITY, Traffic(read_rate=2, replay_rate=2),
                               sold_count=_SELL_OUT_CAPACITY // 2)
    return sales


def start_sell_outs(experiment: Experiment, sales: list[str]) -> None:
    """Oversubscribes one sale every 2 ms, and returns when half of them have been started.

    A fault injected on return finds the sales in every phase from the first claim to the alarm.
    """
    start = get_time() + 0.02
    experiment.workload.schedule_claims([
        (sale, start + index * _SELL_OUT_SPACING_SECONDS)
        for index, sale in enumerate(sales) for _ in range(_SELL_OUT_CAPACITY)])
    time.sleep(max(0.0, start + len(sales) / 2 * _SELL_OUT_SPACING_SECONDS - get_time()))


def run_single_fault(experiment: Experiment, name: str, target: str) -> tuple[Node, FaultInterval]:
    """Injects one fault while several sales sell out, and repairs it after FAULT_SECONDS."""
    cluster = experiment.cluster
    if name == "old_disk":
        # A pause can move the leadership, so the target is chosen after all the copies.
        for node in cluster.get_group(cluster.find_target(target)):
            back_up_replica(cluster, node)
    sales = prepare_sell_outs(experiment)
    time.sleep(0.7)
    cluster.record_message_peaks()
    fault = FAULTS[name][0](cluster, cluster.find_target(target), experiment.generator)
    start_sell_outs(experiment, sales)
    interval = experiment.inject_fault(name, fault)
    time.sleep(FAULT_SECONDS)
    experiment.repair_fault(fault, interval)
    cluster.wait_until_ready()
    return fault.node, interval


def _choose_fault(experiment: Experiment, node: Node) -> tuple[str, Fault]:
    name = experiment.generator.choice([
        name for name, (_, targets) in FAULTS.items()
        if any(target.startswith(node.role) for target in targets)])
    if name == "old_disk":
        back_up_replica(experiment.cluster, node)
        time.sleep(0.2)
    return name, FAULTS[name][0](experiment.cluster, node, experiment.generator)


def run_random_faults(experiment: Experiment, sales: list[str]) -> None:
    """Overlaps faults on up to one node of every group, while `sales` sell out."""
    cluster, generator = experiment.cluster, experiment.generator
    shards = sorted({node.shard for node in cluster.nodes if node.shard is not None})
    nodes = [cluster.find_replica(role, generator.choice(("leader", "leader", "follower")), shard)
             for role, shard in [("root", 0), *(("shard", shard) for shard in shards)]]
    nodes += [generator.choice(cluster.deployment.get_nodes(role))
              for role in ("combiner", "gateway") if cluster.deployment.get_nodes(role)]
    faults = [_choose_fault(experiment, node)
              for node in generator.sample(nodes, generator.randint(2, len(nodes)))]
    cluster.record_message_peaks()
    start_sell_outs(experiment, sales)
    active = []
    for name, fault in faults:
        active.append((fault, experiment.inject_fault(name, fault)))
        time.sleep(generator.choice((0, 0, 0.02, 0.2)))
    for fault, interval in generator.sample(active, len(active)):
        time.sleep(generator.uniform(0, 0.8))
        experiment.repair_fault(fault, interval)
    cluster.wait_until_ready()
