#!/usr/bin/python3
"""Prints the stall and the alarm delay of each single fault as a Markdown table."""

import argparse
import re
import subprocess
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from tempfile import TemporaryDirectory

from blackbox.history import get_time
from blackbox.measurements import get_alarm_delays, get_claim_latencies
from blackbox.workload import Traffic
from harness.cluster import BINARY, Cluster, Shape, wait_until
from harness.experiment import run_experiment
from harness.faults import FAULT_CASES
from harness.namespace import find_missing_requirement
from harness.scenarios import run_single_fault


@contextmanager
def run_background_load(cluster: Cluster, rate: int) -> Iterator[None]:
    """Runs `tallytree load` on a sale of its own, from its first grant to the block's end."""
    scenario = cluster.directory / "background.toml"
    scenario.write_text(
        f"[sales]\ncapacity = {rate * 30}\n[[phase]]\nseconds = 20\nrate = {rate}\n")
    sale, deployment = "background", cluster.deployment
    deployment.create_sale(sale, rate * 30)
    command = [BINARY, "load", scenario, "--config", deployment.config_path, "--sale", sale]
    with subprocess.Popen(list(map(str, command)), stdout=subprocess.DEVNULL,
                          stderr=subprocess.DEVNULL) as load:
        try:
            wait_until(lambda: int(deployment.call_api("GET", f"/v1/sales/{sale}")["granted"]),
                       f"{command} has claimed a seat")
            yield
            assert load.poll() is None, f"{command} exited early with code {load.returncode}"
        finally:
            load.kill()


def measure_fault(name: str, target: str, seed: int, arguments: argparse.Namespace) -> list[float]:
    """Returns the stall at the fault, the stall at its repair and the longest alarm delay."""
    shape = Shape(arguments.gateways, (arguments.combiners,), arguments.shards)
    with TemporaryDirectory() as directory:
        with run_experiment(Path(directory) / "cluster", seed, shape) as experiment:
            experiment.create_sale("steady", traffic=Traffic(claim_rate=arguments.rate,
                                                             read_rate=20))
            with run_background_load(experiment.cluster, arguments.background_rate):
                node, interval = run_single_fault(experiment, name, target)
                time.sleep(1)
                end = get_time()
            history = experiment.verify_history()
    stalls = [max(entry.seconds for entry in get_claim_latencies(history, *window, [node.id]))
              for window in ((interval.start, interval.end - 0.1), (interval.end - 0.1, end))]
    return [*stalls, max(get_alarm_delays(history, [node.id]))]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("pattern", nargs="?", default="", help="selects by FAULT-TARGET")
    parser.add_argument("--runs", type=int, default=3, help="runs for each fault")
    parser.add_argument("--jobs", type=int, default=1, help="concurrent clusters")
    parser.add_argument("--rate", type=float, default=2000, help="recorded claims per second")
    parser.add_argument("--background-rate", type=int, default=100_000,
                        help="claims per second from `tallytree load`")
    parser.add_argument("--gateways", type=int, default=Shape.gateway_count, help="count")
    parser.add_argument("--combiners", type=int, default=Shape.combiner_counts[0], help="count")
    parser.add_argument("--shards", type=int, default=Shape.shard_count, help="count")
    arguments = parser.parse_args()
    if reason := find_missing_requirement():
        sys.exit(reason)
    failure_count = 0
    print("| Fault | Target | Stall, ms | Stall at repair, ms | Alarm delay, ms |\n|-|-|-|-|-|")
    with ProcessPoolExecutor(arguments.jobs) as executor:
        futures_by_case = {
            (name, target): [executor.submit(measure_fault, name, target, seed, arguments)
                             for seed in range(arguments.runs)]
            for name, target in FAULT_CASES if re.search(arguments.pattern, f"{name}-{target}")}
        for (name, target), futures in futures_by_case.items():
            if errors := [error for future in futures if (error := future.exception())]:
                print(f"{name}-{target} failed: {errors[0]!r}", file=sys.stderr)
                failure_count += 1
                continue
            runs = [future.result() for future in futures]
            cells = [f"{min(column) * 1000:.0f}-{max(column) * 1000:.0f}" for column in zip(*runs)]
            print(f"| {name} | {target} | {' | '.join(cells)} |", flush=True)
    sys.exit(1 if failure_count else 0)


if __name__ == "__main__":
    main()
