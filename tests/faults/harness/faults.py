"""Faults that affect one node. Each is injected, lasts for a while and is then repaired."""

import random
import signal
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from blackbox.deployment import Node

from . import disks
from .cluster import Cluster, wait_until

REPLICA_TARGETS = ("root_leader", "root_follower", "shard_leader", "shard_follower")
TARGETS = (*REPLICA_TARGETS, "combiner", "gateway")


class Fault:
    """The constructor does the slow preparation, so that `inject_fault` acts at once."""

    stops_process = True

    def __init__(self, cluster: Cluster, node: Node, generator: random.Random) -> None:
        self.cluster = cluster
        self.node = node
        self.generator = generator

    def inject_fault(self) -> None:
        raise NotImplementedError

    def repair_fault(self) -> None:
        raise NotImplementedError


class Kill(Fault):
    def inject_fault(self) -> None:
        self.cluster.kill_nodes([self.node])

    def repair_fault(self) -> None:
        self.cluster.start_node(self.node)


class Restart(Fault):
    """Restarts the process at once, before its peers can have timed out."""

    def inject_fault(self) -> None:
        self.cluster.kill_nodes([self.node])
        self.cluster.start_node(self.node)

    def repair_fault(self) -> None:
        pass


class Terminate(Fault):
    def inject_fault(self) -> None:
        self.cluster.signal_node(self.node, signal.SIGTERM)

    def repair_fault(self) -> None:
        code = self.cluster.wait_for_exit(self.node)
        assert code == 0, f"{self.node.id} exited with code {code} after SIGTERM"
        self.cluster.start_node(self.node)


class Pause(Fault):
    def inject_fault(self) -> None:
        self.cluster.signal_node(self.node, signal.SIGSTOP)

    def repair_fault(self) -> None:
        self.cluster.signal_node(self.node, signal.SIGCONT)


class DiskDamage(Restart):
    """Restarts the replica as soon as `damage` has been applied to its data directory."""

    def __init__(self, damage: Callable[[Path, random.Random], None], cluster: Cluster, node: Node,
                 generator: random.Random) -> None:
        super().__init__(cluster, node, generator)
        self._damage = damage

    def inject_fault(self) -> None:
        self.cluster.kill_nodes([self.node])
        self._damage(self.cluster.get_data_directory(self.node), self.generator)
        self.cluster.start_node(self.node)


class TotalCorruption(DiskDamage):
    """A replica that cannot prove the directory to be its own must refuse it and say so."""

    def __init__(self, cluster: Cluster, node: Node, generator: random.Random) -> None:
        super().__init__(disks.corrupt_all_files, cluster, node, generator)

    def repair_fault(self) -> None:
        cluster, node = self.cluster, self.node
        process = cluster.processes[node]
        wait_until(lambda: process.poll() is not None or cluster.deployment.is_ready(node),
                   f"{node.id} is ready or has exited")
        if process.poll() is not None:
            last_line = cluster.get_log_path(node).read_text().splitlines()[-1]
            assert cluster.wait_for_exit(node) > 0 and "identity is missing" in last_line, last_line
            disks.clear_directory(cluster.get_data_directory(node))
            cluster.start_node(node)


def back_up_replica(cluster: Cluster, node: Node) -> Path:
    """Returns a crash-consistent copy of the data directory, taken while `node` is paused."""
    backup = cluster.get_data_directory(node).with_name(f"{node.id}.backup")
    cluster.signal_node(node, signal.SIGSTOP)
    time.sleep(0.01)
    disks.copy_directory(cluster.get_data_directory(node), backup)
    cluster.signal_node(node, signal.SIGCONT)
    return backup


class OldDisk(DiskDamage):
    """Precondition: `back_up_replica` was called for the node."""

    def __init__(self, cluster: Cluster, node: Node, generator: random.Random) -> None:
        backup = cluster.get_data_directory(node).with_name(f"{node.id}.backup")
        super().__init__(lambda directory, _: disks.copy_directory(backup, directory),
                         cluster, node, generator)


class Partition(Fault):
    """Drops packets between the node and the peers that `is_peer` selects, never clients."""

    stops_process = False

    def __init__(self, cluster: Cluster, node: Node, generator: random.Random, *,
                 inbound: bool = True, outbound: bool = True, percent: int = 100,
                 is_peer: Callable[[Node], bool] = lambda _: True) -> None:
        super().__init__(cluster, node, generator)
        hosts = [peer.host for peer in cluster.nodes if peer != node and is_peer(peer)]
        self._routes = ([(host, node.host) for host in hosts if inbound]
                        + [(node.host, host) for host in hosts if outbound])
        self._percent = percent
        self._table = ""

    def inject_fault(self) -> None:
        self._table = self.cluster.firewall.drop_packets(self._routes, self._percent)

    def repair_fault(self) -> None:
        self.cluster.firewall.delete_table(self._table)


def _partition_from_group(cluster: Cluster, node: Node, generator: random.Random) -> Fault:
    return Partition(cluster, node, generator, is_peer=lambda peer: peer in cluster.get_group(node))


def _partition_from_tree(cluster: Cluster, node: Node, generator: random.Random) -> Fault:
    return Partition(cluster, node, generator,
                     is_peer=lambda peer: peer not in cluster.get_group(node))


FaultFactory = Callable[[Cluster, Node, random.Random], Fault]
LEADER_TARGETS = ("root_leader", "shard_leader")

# Each fault's constructor and the targets to which it applies.
FAULTS: dict[str, tuple[FaultFactory, tuple[str, ...]]] = {
    "kill": (Kill, TARGETS),
    "restart": (Restart, TARGETS),
    "sigterm": (Terminate, TARGETS),
    "pause": (Pause, TARGETS),
    "partition": (Partition, TARGETS),
    "drop_inbound": (partial(Partition, outbound=False), TARGETS),
    "drop_outbound": (partial(Partition, inbound=False), TARGETS),
    "partition_from_group": (_partition_from_group, LEADER_TARGETS),
    "partition_from_tree": (_partition_from_tree, LEADER_TARGETS),
    "partition_from_root": (partial(Partition, is_peer=lambda peer: peer.role == "root"),
                            ("combiner", "shard_leader")),
    "partition_from_shard": (partial(Partition, is_peer=lambda peer: peer.shard == 0),
                             ("combiner", "root_leader")),
    "empty_disk": (partial(DiskDamage, lambda directory, _: disks.clear_directory(directory)),
                   REPLICA_TARGETS),
    "old_disk": (OldDisk, REPLICA_TARGETS),
    "torn_log": (partial(DiskDamage, disks.zero_log_tail), REPLICA_TARGETS),
    "truncated_log": (partial(DiskDamage, disks.truncate_log), REPLICA_TARGETS),
    "corrupt_log": (partial(DiskDamage, disks.corrupt_log), REPLICA_TARGETS),
    "corrupt_all_files": (TotalCorruption, REPLICA_TARGETS),
}
FAULT_CASES = [(name, target) for name, (_, targets) in FAULTS.items() for target in targets]
