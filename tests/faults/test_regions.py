"""Runs the commands of docs/regions.md, on links with its round trips."""

import os
import re
import shutil
import signal
import subprocess
import time
from contextlib import contextmanager
from pathlib import Path

import pytest

from blackbox.history import get_time
from blackbox.measurements import get_claim_latencies
from harness.cluster import BINARY, Cluster, wait_until
from harness.delayed_links import delay_links
from harness.experiment import MIXED_TRAFFIC, record_experiment
from harness.namespace import enter_network_namespace, run_command
from harness.scenarios import FAULT_SECONDS, prepare_sell_outs, start_sell_outs

RUNBOOK = (Path(__file__).parents[2] / "docs/regions.md").read_text()
PLAN, START_HOST, INITIALIZE, REORDER_ZONES, RELOAD_HOST = re.findall(
    r"```sh\n(.*?)```", RUNBOOK, re.DOTALL)
HOSTS = EAST, CENTRAL, WEST = "10.1.0.1", "10.2.0.1", "10.3.0.1"
ROUND_TRIPS_MS = {(EAST, CENTRAL): 20, (EAST, WEST): 50, (CENTRAL, WEST): 70}


class Runbook:
    """Each machine, and the operator, has a working directory below `directory`."""

    def __init__(self, directory, firewall, plan_command):
        self.directory = directory
        self.environment = {**os.environ, "PATH": f"{directory}:{os.environ['PATH']}",
                            "TALLYTREE_CONFIG": "plan/cluster.toml"}
        directory.mkdir()
        (directory / "tallytree").symlink_to(BINARY)
        self.run_commands(plan_command)
        self.cluster = Cluster(directory / "plan", firewall)

    def start_commands(self, commands, host=""):
        return subprocess.Popen(["setpriv", "--pdeathsig", "KILL", "bash", "-ec", commands],
                                cwd=self.directory / host, env={**self.environment, "HOST": host},
                                process_group=0)

    def run_commands(self, commands, host=""):
        assert self.start_commands(commands, host).wait(60) == 0, commands

    def copy_plan(self, host):
        shutil.copytree(self.directory / "plan/hosts" / host, self.directory / host / host,
                        dirs_exist_ok=True)

    def list_nodes(self, host):
        return [node for node in self.cluster.nodes if node.host == host]

    def start_host(self, host):
        process = self.start_commands(START_HOST, host)
        self.cluster.processes.update(dict.fromkeys(self.list_nodes(host), process))

    def kill_host(self, host):
        (process,) = {self.cluster.processes.pop(node) for node in self.list_nodes(host)}
        os.killpg(process.pid, signal.SIGKILL)
        process.wait()

    def wait_for_leaders(self, host):
        replicas = [node for node in self.list_nodes(host) if node.role in ("root", "shard")]
        wait_until(lambda: all(self.cluster.deployment.fetch_status(node).get("raft_state")
                               == "leader" for node in replicas), f"{host} has every leader")


@contextmanager
def deploy_regions(directory, plan_command=PLAN):
    with enter_network_namespace() as firewall, delay_links(ROUND_TRIPS_MS):
        for host in HOSTS:
            run_command("ip", "address", "add", host, "dev", "lo")
        runbook = Runbook(directory, firewall, plan_command)
        try:
            for host in HOSTS:
                runbook.copy_plan(host)
                runbook.start_host(host)
            runbook.run_commands(INITIALIZE)
            yield runbook
        finally:
            for host in {node.host for node in runbook.cluster.processes}:
                runbook.kill_host(host)
            for host in HOSTS:
                shutil.rmtree(directory / host / "data/data", ignore_errors=True)


def cut_region(firewall, host):
    return firewall.drop_packets(route for other in HOSTS if other != host
                                 for route in ((host, other), (other, host)))


def assert_no_failure(experiment, start, excluded_gateways=()):
    claims = [claim for claim in experiment.select_operations("claim", "steady", start=start)
              if claim.gateway not in excluded_gateways]
    latencies = get_claim_latencies(experiment.history, start, excluded_gateways=excluded_gateways)
    print(f"the slowest claim took {max(row.seconds for row in latencies):.3f} s")
    assert claims and not [claim for claim in claims
                           if claim.outcome in ("unavailable", "overloaded", "timeout")]


@pytest.mark.skipif(not Path("/dev/net/tun").exists(), reason="/dev/net/tun does not exist")
def test_runbook_survives_the_loss_of_the_leaders_region(cluster_directory, seed):
    with (deploy_regions(cluster_directory) as runbook,
          record_experiment(runbook.cluster, seed) as experiment):
        runbook.wait_for_leaders(EAST)
        experiment.create_sale("steady", traffic=MIXED_TRAFFIC)
        sales = prepare_sell_outs(experiment)
        lost_gateways = [node.id for node in runbook.list_nodes(EAST) if node.role == "gateway"]

        start_sell_outs(experiment, sales)
        loss = experiment.record_fault("lose a region", lost_gateways)
        table = cut_region(runbook.cluster.firewall, EAST)
        runbook.kill_host(EAST)
        time.sleep(FAULT_SECONDS)
        runbook.wait_for_leaders(CENTRAL)
        runbook.cluster.firewall.delete_table(table)
        runbook.start_host(EAST)
        runbook.wait_for_leaders(EAST)
        runbook.cluster.wait_until_ready()
        loss.end = get_time()

        runbook.run_commands(REORDER_ZONES)
        for host in HOSTS:
            runbook.copy_plan(host)
            runbook.run_commands(RELOAD_HOST, host)
        runbook.wait_for_leaders(CENTRAL)

        experiment.wait_for_progress("steady")
        experiment.verify_history()
        assert_no_failure(experiment, loss.start, lost_gateways)
        assert_no_failure(experiment, loss.end)
