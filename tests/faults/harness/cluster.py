"""Plans a cluster with one loopback address per node and controls its processes."""

import os
import resource
import shutil
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import TypeVar

from blackbox.deployment import Deployment, Node

from .namespace import Firewall, enter_network_namespace, run_command

BINARY = Path(os.environ.get("TALLYTREE_BINARY")
              or Path(__file__).parents[3] / "build/release/tallytree").resolve()
PROGRESS_TIMEOUT_SECONDS = 30.0
DEFAULT_REPLICA_COUNT = int(os.environ.get("TALLYTREE_REPLICAS", 3))
Value = TypeVar("Value")


def wait_until(get_value: Callable[[], Value | None], description: str,
               timeout: float = PROGRESS_TIMEOUT_SECONDS) -> Value:
    """Returns the first truthy result of `get_value`."""
    deadline = time.monotonic() + timeout
    while not (value := get_value()):
        if time.monotonic() > deadline:
            raise AssertionError(f"timeout after {timeout} s while waiting until {description}")
        time.sleep(0.02)
    return value


@dataclass(frozen=True)
class Shape:
    gateway_count: int = 4
    combiner_counts: tuple[int, ...] = (3,)  # For each level, lowest first.
    shard_count: int = 2
    routing: str = "tree"
    uses_client_tls: bool = False
    root_replica_count: int = DEFAULT_REPLICA_COUNT
    shard_replica_count: int = DEFAULT_REPLICA_COUNT


def write_plan(directory: Path, shape: Shape) -> None:
    node_count = (shape.gateway_count + sum(shape.combiner_counts) + shape.root_replica_count
                  + shape.shard_replica_count * shape.shard_count)
    # Client ports use TLS on any address outside 127.0.0.0/8.
    prefix = "10.1" if shape.uses_client_tls else "127.1"
    if shape.uses_client_tls:
        run_command("ip", "address", "add", f"{prefix}.255.254/16", "dev", "lo")
    hosts = [f"{prefix}.{index // 250}.{index % 250 + 1}" for index in range(node_count)]
    run_command(BINARY, "plan", "--gateways", shape.gateway_count, "--peak-rate", 100_000,
                "--combiners", ",".join(map(str, shape.combiner_counts)),
                "--shards", shape.shard_count, "--routing", shape.routing,
                "--root-replicas", shape.root_replica_count,
                "--shard-replicas", shape.shard_replica_count,
                "--hosts", ",".join(hosts), "--out", directory)


class Cluster:
    """Not thread-safe. Nodes receive SIGKILL when the thread that started them ends."""

    def __init__(self, directory: Path, firewall: Firewall) -> None:
        """`directory` has the plan."""
        self.directory = directory
        self.firewall = firewall
        self.exit_stack = ExitStack()  # Unwinds after the nodes have stopped.
        self.processes: dict[Node, subprocess.Popen[bytes]] = {}
        self.message_peaks: dict[str, int] = {}
        # Each of these nodes starts in its own session; see run_busy_processes.
        self.session_leaders: set[Node] = set()
        config_path = directory / "cluster.toml"
        self.deployment = Deployment(config_path)
        self.nodes = self.deployment.nodes

    def reload_nodes(self) -> list[Node]:
        """Reads the nodes of a changed plan, and returns them."""
        self.deployment = Deployment(self.deployment.config_path)
        self.nodes = self.deployment.nodes
        return self.nodes

    def get_data_directory(self, node: Node) -> Path:
        return self.directory / "data" / node.id

    def get_log_path(self, node: Node) -> Path:
        return self.directory / f"{node.id}.log"

    def start_node(self, node: Node, config_path: Path | None = None,
                   data_directory: Path | None = None) -> None:
        assert node not in self.processes, f"{node.id} is already running"
        with self.get_log_path(node).open("ab") as log:
            self.processes[node] = subprocess.Popen(
                ["setpriv", "--pdeathsig", "KILL", BINARY, "node", "--id", node.id, "--config",
                 config_path or self.deployment.config_path,
                 "--data-dir", data_directory or self.get_data_directory(node)],
                stdin=subprocess.DEVNULL, stdout=log, stderr=log,
                start_new_session=node in self.session_leaders)

    def signal_node(self, node: Node, signal_number: int) -> None:
        process = self.processes[node]
        assert process.poll() is None, self._describe_exit(node)
        process.send_signal(signal_number)

    def wait_for_exit(self, node: Node) -> int:
        """Returns the exit code, which is negative after a signal."""
        code = self.processes[node].wait(PROGRESS_TIMEOUT_SECONDS)
        del self.processes[node]
        return code

    def kill_nodes(self, nodes: list[Node]) -> None:
        for node in nodes:
            self.signal_node(node, signal.SIGKILL)
        for node in nodes:
            self.wait_for_exit(node)

    def assert_nodes_running(self) -> None:
        for node, process in self.processes.items():
            assert process.poll() is None, self._describe_exit(node)

    def wait_until_ready(self, nodes: list[Node] | None = None) -> None:
        for node in nodes or self.nodes:
            def is_ready() -> bool:
                self.assert_nodes_running()
                return self.deployment.is_ready(node)
            wait_until(is_ready, f"{node.id} is ready")

    def wait_until_healthy(self, group: list[Node]) -> None:
        """Waits until a leader reports that every replica of `group` has caught up."""
        wait_until(lambda: any(self.deployment.fetch_status(node, 0.3).get("healthy_replicas")
                               == len(group) for node in group), f"{group[0].id} is healthy")

    def get_group(self, node: Node) -> list[Node]:
        return self.deployment.get_nodes(node.role, node.shard)

    def find_replica(self, role: str, raft_state: str, shard: int = 0) -> Node:
        """Returns a replica in `raft_state`, once the group has exactly one leader."""
        group = self.deployment.get_nodes(role, shard if role == "shard" else None)

        def find_once() -> Node | None:
            states = [self.deployment.fetch_status(node, timeout=0.3).get("raft_state")
                      for node in group]
            is_found = states.count("leader") == 1 and raft_state in states
            return group[states.index(raft_state)] if is_found else None
        return wait_until(find_once, f"the group of {group[0].id} has a {raft_state}")

    def find_target(self, target: str) -> Node:
        """`target` is gateway, combiner, or a role and Raft state such as root_leader."""
        if target == "gateway":
            return self.deployment.gateways[0]
        if target == "combiner":
            return max(self.deployment.get_nodes(target),
                       key=lambda node: int(self.deployment.fetch_status(node)["bytes_received"]))
        role, raft_state = target.split("_")
        return self.find_replica(role, raft_state)

    def record_message_peaks(self) -> None:
        """A restart resets a node's peak, so call this before a fault as well as after it."""
        for node in self.processes:
            peak = self.deployment.fetch_status(node, 0.3).get("peak_messages_per_second", 0)
            self.message_peaks[node.id] = max(peak, self.message_peaks.get(node.id, 0))

    def measure_resources(self, node: Node) -> dict[str, int]:
        process_directory = Path(f"/proc/{self.processes[node].pid}")
        resident_page_count = int((process_directory / "statm").read_text().split()[1])
        disk_bytes = 0
        for path in self.get_data_directory(node).rglob("*"):
            try:
                disk_bytes += path.stat().st_blocks * 512
            except FileNotFoundError:  # Compaction deleted the file after the listing.
                continue
        return {"resident_bytes": resident_page_count * resource.getpagesize(),
                "disk_bytes": disk_bytes,
                "descriptor_count": len(os.listdir(process_directory / "fd"))}

    def stop_nodes(self) -> None:
        for process in self.processes.values():
            process.kill()
        for process in self.processes.values():
            process.wait()
        self.processes.clear()

    def _describe_exit(self, node: Node) -> str:
        return (f"{node.id} exited with code {self.processes[node].returncode}:\n"
                + self.get_log_path(node).read_text(errors="replace")[-1500:])


@contextmanager
def run_cluster(directory: Path, shape: Shape = Shape(),
                prepare: Callable[[Cluster], None] | None = None) -> Iterator[Cluster]:
    """Yields a ready cluster. Deletes its data on exit; the logs remain in `directory`."""
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    with enter_network_namespace() as firewall:
        write_plan(directory, shape)
        cluster = Cluster(directory, firewall)
        hosts = {node.host for node in cluster.nodes}
        assert len(hosts) == len(cluster.nodes), "nodes share an address"
        with cluster.exit_stack:
            cluster.exit_stack.callback(shutil.rmtree, directory / "data", ignore_errors=True)
            try:
                if prepare:
                    prepare(cluster)
                for node in cluster.nodes:
                    cluster.start_node(node)
                run_command(BINARY, "init", "--config", cluster.deployment.config_path)
                cluster.wait_until_ready()
                yield cluster
            finally:
                cluster.stop_nodes()
