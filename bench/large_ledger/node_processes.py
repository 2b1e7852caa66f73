"""Runs a cluster as one process per node, on a loopback address of its own."""

import http.client
import json
import os
import random
import subprocess
import tempfile
import time
import tomllib
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parents[2]
TIMEOUT_SECONDS = 120


def wait_until(is_done: Callable[[], bool], description: str) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not is_done():
        if time.monotonic() > deadline:
            raise TimeoutError(f"timed out waiting until {description}")
        time.sleep(0.02)


class Cluster:
    """One process per node. Reuses the plan and the data that `directory` already has."""

    def __init__(self, binary: str, directory: Path, plan_arguments: list[str]) -> None:
        self.binary = binary
        self.directory = directory
        self.config_path = directory / "cluster.toml"
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.is_new = not self.config_path.exists()
        if self.is_new:
            host = "127." + ".".join(str(random.randint(1, 254)) for _ in range(3))
            command = [binary, "plan", "--out", str(directory), "--hosts", host]
            command += ["--base-port", "5000", *plan_arguments]
            subprocess.run(command, check=True, capture_output=True)
        nodes = tomllib.loads(self.config_path.read_text())["node"]
        self.nodes = {node["id"]: node for node in nodes}
        self.replicas = [node["id"] for node in nodes if node["role"] == "shard"]
        self.token = (directory / "secrets/admin.token").read_text().strip()

    def build_command(self, *arguments: object) -> list[str]:
        prefix = ["setpriv", "--pdeathsig", "KILL", self.binary]
        return [*prefix, *map(str, arguments), "--config", str(self.config_path)]

    def start_nodes(self, node_ids: list[str]) -> None:
        for node_id in node_ids:
            data_directory = self.directory / "data" / node_id
            command = self.build_command("node", "--id", node_id, "--data-dir", data_directory)
            with (self.directory / f"{node_id}.log").open("ab") as log:
                self.processes[node_id] = subprocess.Popen(command, stdout=log, stderr=log)

    def kill_nodes(self, node_ids: list[str]) -> None:
        for node_id in node_ids:
            self.processes[node_id].kill()
        for node_id in node_ids:
            self.processes.pop(node_id).wait()

    def drop_cached_pages(self, node_id: str) -> None:
        for path in (self.directory / "data" / node_id).glob("*"):
            with path.open("rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def send_request(self, node_id: str, path: str, body: str | None = None) -> Any:
        """Sends a GET, or a PUT of `body`. Returns the JSON of a 2xx response, or None."""
        if (exit_code := self.processes[node_id].poll()) is not None:
            raise RuntimeError(f"{node_id} exited with code {exit_code}")
        address = self.nodes[node_id]["host"], self.nodes[node_id]["http_port"]
        headers = {"Authorization": f"Bearer {self.token}"}
        try:
            with closing(http.client.HTTPConnection(*address, TIMEOUT_SECONDS)) as connection:
                connection.request("PUT" if body else "GET", path, body, headers)
                response = connection.getresponse()
                return json.load(response) if response.status < 300 else None
        except (OSError, http.client.HTTPException):
            return None

    def wait_for_response(self, node_id: str, path: str, body: str | None = None) -> Any:
        response = None

        def has_response() -> bool:
            nonlocal response
            response = self.send_request(node_id, path, body)
            return response is not None

        wait_until(has_response, f"{node_id} answers {path}")
        return response


@contextmanager
def run_cluster(plan_arguments: list[str], directory: Path | None = None) -> Iterator[Cluster]:
    """Uses a temporary directory by default. TALLYTREE_BINARY selects a binary."""
    binary = os.environ.get("TALLYTREE_BINARY")
    if binary is None:
        subprocess.run([ROOT / "run", "build"], check=True)
    # /tmp may be a tmpfs, on which reading and fdatasync cost nothing.
    (ROOT / "build").mkdir(exist_ok=True)
    with tempfile.TemporaryDirectory(dir=ROOT / "build") as name:
        binary = binary or str(ROOT / "build/release/tallytree")
        cluster = Cluster(binary, directory or Path(name), plan_arguments)
        try:
            cluster.start_nodes(list(cluster.nodes))
            if cluster.is_new:
                subprocess.run(cluster.build_command("init"), check=True, capture_output=True)
            yield cluster
        finally:
            cluster.kill_nodes(list(cluster.processes))
