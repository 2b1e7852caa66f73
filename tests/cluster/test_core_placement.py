"""Whatever starts the nodes sets their priority, and a node never does."""

import os
import subprocess

from local_cluster import BINARY, wait_until


def test_only_up_lowers_the_priority_of_a_crowd_of_gateways(plan_cluster, tmp_path):
    cluster = plan_cluster()
    own_priority = os.getpriority(os.PRIO_PROCESS, 0)
    # The 3 gateways outnumber the cores.
    command = ["taskset", "--cpu-list", str(min(os.sched_getaffinity(0))), BINARY]

    def read_scheduling(pid, log_path):
        wait_until(lambda: log_path.exists() and "serves HTTP" in log_path.read_text(),
                   f"{log_path.stem} listens")
        return os.sched_getscheduler(pid), os.getpriority(os.PRIO_PROCESS, pid)

    log_path = tmp_path / "gateway-0.log"
    with subprocess.Popen([*command, "node", "--config", cluster.config_path, "--id", "gateway-0",
                           "--log-file", log_path]) as node:
        try:
            assert read_scheduling(node.pid, log_path) == (os.SCHED_OTHER, own_priority)
        finally:
            node.kill()

    with subprocess.Popen([*command, "up", "--config", cluster.config_path, "--dir", tmp_path,
                           "--host", cluster.get_address()[0]], stdout=subprocess.PIPE) as up:
        try:
            assert up.stdout.readline().startswith(b"Started")
            for node_id, expected_scheduling in [
                    ("gateway-0", (os.SCHED_BATCH, min(own_priority + 10, 19))),
                    ("shard-0-0", (os.SCHED_OTHER, own_priority))]:
                pid = int((tmp_path / "pids" / f"{node_id}.pid").read_text())
                assert read_scheduling(pid, tmp_path / "logs" / f"{node_id}.log") == (
                    expected_scheduling)
        finally:
            up.kill()
