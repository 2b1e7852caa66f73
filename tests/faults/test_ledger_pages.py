"""Seat pages and exports that are taken while a sale runs and nodes fail."""

import json
import subprocess
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from itertools import cycle

import pytest

from blackbox.history import Operation, get_time
from harness.cluster import BINARY, wait_until
from harness.experiment import MIXED_TRAFFIC
from harness.faults import FAULTS

PAGE_TRAFFIC = replace(MIXED_TRAFFIC, page_rate=100, void_rate=30, leave_fraction=0.15)


def run_export(experiment, command):
    """`command` is export or gaps. Returns the recorded operation."""
    start = get_time()
    result = subprocess.run([BINARY, "sale", command, "sale", "--format", "jsonl", "--config",
                             experiment.deployment.config_path],
                            capture_output=True, text=True, timeout=60)
    end = get_time()
    assert result.returncode == 0, result.stderr
    export = Operation(
        "export", "sale", start=start, earliest_end=start, end=end, outcome="ok",
        reply={"seats": list(map(json.loads, result.stdout.splitlines())), "next_after": None},
        query={"after": 0, "gaps": int(command == "gaps")})
    experiment.history.operations.append(export)
    return export


@pytest.mark.parametrize("name, target", [
    ("restart", "shard_leader"), ("restart", "root_leader"), ("empty_disk", "shard_leader"),
    ("pause", "combiner"), ("kill", "gateway")])
def test_pages_and_exports_during_a_sale(experiment, name, target):
    cluster = experiment.cluster
    experiment.create_sale("sale", traffic=PAGE_TRAFFIC)
    wait_until(lambda: run_export(experiment, "gaps").reply["seats"], "the sale has a gap")
    fault = FAULTS[name][0](cluster, cluster.find_target(target), experiment.generator)
    commands = cycle(("export", "gaps"))
    with ThreadPoolExecutor(2) as executor:
        exports = [executor.submit(run_export, experiment, next(commands)) for _ in range(24)]
        exports[2].result()
        interval = experiment.inject_fault(name, fault)
        sizes = [len(export.result().reply["seats"]) for export in exports]
    experiment.repair_fault(fault, interval)
    cluster.wait_until_ready()
    experiment.wait_for_progress("sale")

    def count_full_gap_reports():
        return sum(page.query["gaps"] and len(page.reply["seats"]) == page.query["limit"]
                   for page in experiment.select_operations("page", "sale", "ok"))

    wait_until(lambda: count_full_gap_reports() >= 10, "10 gap reports have reached their limit")
    ledger = experiment.verify_history().ledgers["sale"]
    assert 0 < min(sizes[::2]) < max(sizes[::2]) < len(ledger.rows)
    assert experiment.select_operations("page", "sale", "ok", interval.start)
