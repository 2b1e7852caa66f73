"""Commands that run as process 1 of a container."""

import os
import signal
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest

from known_issues import PlanCluster
from local_cluster import BINARY, TIMEOUT_SECONDS, wait_until

pytestmark = pytest.mark.usefixtures("require_namespaces")


def list_children(pid: int) -> list[int]:
    return [int(child) for path in Path(f"/proc/{pid}/task").glob("*/children")
            for child in path.read_text().split()]


@contextmanager
def run_as_init(log_path: Path, *arguments: object) -> Iterator[tuple[subprocess.Popen, int]]:
    """Yields the parent of process 1, which passes its exit code on, and the pid of process 1.

    Process 1 leads a process group, and starts with a child named "sleep" that it must reap.
    """
    with log_path.open("w") as log, subprocess.Popen(
            ["unshare", "--map-root-user", "--pid", "--fork", "--kill-child", "setsid", "sh", "-c",
             'sleep 600 & exec "$@"', "sh", BINARY, *map(str, arguments)],
            stdout=log, stderr=log) as process:
        try:
            yield process, wait_until(lambda: list_children(process.pid), "process 1 exists")[0]
        finally:
            process.kill()


@pytest.mark.parametrize("command, start_text, exit_code", [
    ("node", "serves HTTP", 0), ("up", "Ctrl-C", 0), ("dashboard", "Open", 128 + signal.SIGTERM)])
def test_process_1_reaps_orphans_and_ends_on_sigterm(plan_cluster: PlanCluster, tmp_path: Path,
                                                     command: str, start_text: str,
                                                     exit_code: int) -> None:
    cluster = plan_cluster("--combiners", 0, gateways=1, shards=1)
    cluster.config_path.write_text("drain_period_ms = 0\n" + cluster.config_path.read_text())
    options = {"node": ["--id", "gateway-0"], "dashboard": ["--port", 0],
               "up": ["--host", cluster.host, "--dir", cluster.directory]}[command]
    log_path = tmp_path / "output.log"
    with run_as_init(log_path, command, "--config", cluster.config_path, *options) as (parent, pid):
        wait_until(lambda: start_text in log_path.read_text(), "it has started")
        orphan_pid, = (child for child in list_children(pid)
                       if Path(f"/proc/{child}/comm").read_text() in ("sh\n", "sleep\n"))
        os.kill(orphan_pid, signal.SIGKILL)
        wait_until(lambda: orphan_pid not in list_children(pid), "the orphan is reaped")
        os.kill(pid, signal.SIGTERM)
        assert parent.wait(TIMEOUT_SECONDS) == exit_code


def test_signals_to_the_group_of_process_1_arrive_once(plan_cluster: PlanCluster,
                                                       tmp_path: Path) -> None:
    cluster = plan_cluster("--combiners", 0, gateways=1, shards=1)
    cluster.config_path.write_text("drain_period_ms = 60000\n" + cluster.config_path.read_text())
    log_path = tmp_path / "output.log"
    with run_as_init(log_path, "node", "--config", cluster.config_path,
                     "--id", "gateway-0") as (_, pid):
        wait_until(lambda: "serves HTTP" in log_path.read_text(), "it has started")
        os.killpg(pid, signal.SIGTERM)
        wait_until(lambda: "serving for 60000 ms more" in log_path.read_text(), "it is not ready")
        os.killpg(pid, signal.SIGHUP)
        wait_until(lambda: "reloaded the certificates" in log_path.read_text(), "it has reloaded")
        assert "draining" not in log_path.read_text()
