"""Runs the commands of docs/operations.md as they are written there."""

import os
import re
import shlex
import subprocess
from pathlib import Path

from blackbox.deployment import Node

from .cluster import BINARY, Cluster, wait_until

RUNBOOK_PATH = Path(__file__).parents[3] / "docs/operations.md"


def run_tallytree(cluster: Cluster, arguments: str,
                  check: bool = True) -> subprocess.CompletedProcess[str]:
    """Runs a command in the runbook's environment, where `plan` is the cluster's directory."""
    directory = cluster.directory.parent
    if not (directory / "plan").exists():
        (directory / "plan").symlink_to(cluster.directory)
    result = subprocess.run([BINARY, *shlex.split(arguments)], cwd=directory, text=True,
                            env=os.environ | {"TALLYTREE_CONFIG": "plan/cluster.toml"},
                            capture_output=True, timeout=150)
    assert not check or result.returncode == 0, result.stdout + result.stderr
    return result


def list_printed_nodes(nodes: list[Node], output: str, label: str) -> list[Node]:
    """Returns those of `nodes` whose ids follow `label` in the output of `plan`."""
    node_ids = output.split(label)[1].splitlines()[0].split()
    return [node for node in nodes if node.id in node_ids]


class Procedure:
    """The numbered steps of one section. A changed `step_count` calls for a changed test."""

    def __init__(self, cluster: Cluster, title: str, step_count: int) -> None:
        self.cluster = cluster
        section = RUNBOOK_PATH.read_text().split(f"\n## {title}\n")[1].split("\n## ")[0]
        self.steps = re.findall(r"^\d+\. (.*)$", section, re.MULTILINE)
        assert len(self.steps) == step_count

    def run_step(self, number: int, check: bool = True) -> subprocess.CompletedProcess[str]:
        """Runs the one command of the step `number`, which counts from 1."""
        (arguments,) = re.findall(r"`tallytree ([^`]*)`", self.steps[number - 1])
        return run_tallytree(self.cluster, arguments, check)

    def wait_for_step(self, number: int) -> None:
        """Repeats the step's command until it succeeds."""
        wait_until(lambda: self.run_step(number, check=False).returncode == 0,
                   self.steps[number - 1])
