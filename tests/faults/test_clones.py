"""Two running processes with one replica id, as after a machine is cloned."""

import dataclasses
import shutil
import signal
import time

from blackbox.history import get_time
from harness.cluster import Shape, wait_until
from harness.experiment import run_experiment

CLONE_HOST = "127.1.200.1"


def start_clone(cluster, original):
    """Starts a process on a copy of the data of `original`, at another address."""
    clone = dataclasses.replace(original, host=CLONE_HOST)
    config_path = cluster.directory / "clone.toml"
    id_line = f'id = "{original.id}"\n'
    config_path.write_text(cluster.deployment.config_path.read_text().replace(
        id_line, f'{id_line}listen = "{CLONE_HOST}"\n'))
    data_directory = cluster.get_data_directory(original).with_name("clone")
    cluster.signal_node(original, signal.SIGSTOP)
    shutil.copytree(cluster.get_data_directory(original), data_directory)
    cluster.signal_node(original, signal.SIGCONT)
    cluster.start_node(clone, config_path, data_directory)
    cluster.wait_until_ready([clone])
    return clone


def partition_nodes(cluster, left_nodes, right_nodes):
    """Returns the name of the firewall table."""
    pairs = [(left.host, right.host) for left in left_nodes for right in right_nodes]
    return cluster.firewall.drop_packets(pairs + [pair[::-1] for pair in pairs])


def test_clone_of_a_root_replica_in_a_partition_sells_no_seat_twice(cluster_directory, seed):
    shape = Shape(gateway_count=2, combiner_counts=(2,))
    with run_experiment(cluster_directory, seed, shape) as experiment:
        cluster, deployment = experiment.cluster, experiment.deployment
        experiment.create_sale("sale")
        experiment.wait_for_progress("sale")
        roots = deployment.get_nodes("root")
        original = roots[-1]

        with experiment.record_outage("clone and partition"):
            clone = start_clone(cluster, original)
            sides = [[*roots[0:-1:2], original], [*roots[1::2], clone]]
            # The root splits first, since a new leader grants nothing until every shard has joined.
            tables = [partition_nodes(cluster, *sides)]
            time.sleep(4)
            for index, side in enumerate(sides):
                side += [*deployment.get_nodes("shard", index),
                         deployment.get_nodes("combiner")[index], deployment.gateways[index]]
            tables.append(partition_nodes(cluster, *sides))
            start = get_time()
            experiment.workload.schedule_claims(
                [("sale", start + index / 20) for index in range(100)])
            # Outlasts the timeout of the connections that cross the partition.
            time.sleep(5)
            grants = experiment.select_operations("claim", "sale", "ok", start)
            seats = sorted({grant.key: grant.reply["seat"] for grant in grants}.values())
            assert seats, "the side of the clone has a quorum and must grant seats"
            assert len(set(seats)) == len(seats), f"a seat went to two keys: {seats}"
            for table in tables:
                cluster.firewall.delete_table(table)

            wait_until(lambda: deployment.fetch_status(original)["raft_state"] == "fenced",
                       "the original is fenced")
            cluster.kill_nodes([clone, original])
            cluster.start_node(original)

        experiment.wait_for_progress("sale")
        experiment.verify_history()
