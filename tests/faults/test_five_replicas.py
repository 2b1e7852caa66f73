"""What a group of five replicas survives that a group of three does not."""

import time

import pytest

from harness.cluster import Shape
from harness.experiment import MIXED_TRAFFIC, run_experiment
from harness.faults import FAULTS, Kill, Partition

SHAPE = Shape(root_replica_count=5, shard_replica_count=5)


@pytest.mark.parametrize("name", ["restart", "empty_disk"])
def test_one_machine_is_dead_and_the_others_restart(cluster_directory, seed, name):
    """A machine has one replica of each group. The dead one had every leader and closes nothing."""
    with run_experiment(cluster_directory, seed, SHAPE) as experiment:
        cluster, generator = experiment.cluster, experiment.generator
        experiment.create_sale("sale", traffic=MIXED_TRAFFIC)
        experiment.wait_for_progress("sale")
        dead_nodes = [cluster.find_replica("root", "leader"),
                      *(cluster.find_replica("shard", "leader", shard) for shard in (0, 1))]
        for node in dead_nodes:
            experiment.inject_fault("partition", Partition(cluster, node, generator))
            experiment.inject_fault("kill", Kill(cluster, node, generator))
        experiment.wait_for_progress("sale")

        live_groups = [[node for node in cluster.get_group(dead_node) if node != dead_node]
                       for dead_node in dead_nodes]
        for machine in zip(*live_groups):
            for node in machine:
                fault = FAULTS[name][0](cluster, node, generator)
                experiment.repair_fault(fault, experiment.inject_fault(name, fault))
            cluster.wait_until_ready(list(machine))
            experiment.wait_for_progress("sale")
        experiment.verify_history()


@pytest.mark.parametrize("root_count, shard_count", [(5, 3), (3, 5)])
def test_two_replicas_stop(cluster_directory, seed, root_count, shard_count):
    shape = Shape(root_replica_count=root_count, shard_replica_count=shard_count)
    with run_experiment(cluster_directory, seed, shape) as experiment:
        cluster = experiment.cluster
        experiment.create_sale("sale", traffic=MIXED_TRAFFIC)
        for _ in range(2):
            leader = cluster.find_target("root_leader" if root_count == 5 else "shard_leader")
            experiment.inject_fault("kill", Kill(cluster, leader, experiment.generator))
            time.sleep(0.5)
            experiment.wait_for_progress("sale")
        experiment.verify_history()


def test_replica_refuses_a_configuration_with_another_group_size(cluster_directory, seed):
    with run_experiment(cluster_directory, seed, SHAPE) as experiment:
        cluster = experiment.cluster
        node = cluster.deployment.get_nodes("root")[0]
        cluster.wait_until_healthy(cluster.get_group(node))
        tables = cluster.deployment.config_path.read_text().split("[[node]]")
        config_path = cluster.directory / "three.toml"
        config_path.write_text("[[node]]".join(
            table for table in tables if '"root-3"' not in table and '"root-4"' not in table))

        cluster.kill_nodes([node])
        cluster.start_node(node, config_path)
        assert cluster.wait_for_exit(node) > 0
        assert "belongs to a group of 5 replicas" in cluster.get_log_path(node).read_text()
        cluster.start_node(node)
        cluster.wait_until_ready()
