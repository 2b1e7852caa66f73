#!/usr/bin/python3
"""Injects random faults while sales are created and deleted, and records each node's resources."""

import argparse
import csv
import sys
import time
from collections import defaultdict
from dataclasses import replace
from pathlib import Path

from harness.cluster import Cluster, run_cluster
from harness.experiment import MIXED_TRAFFIC, UNLIMITED_CAPACITY, ViolationError, record_experiment
from harness.flood import run_flood
from harness.libraries import build_drivers, use_every_client
from harness.namespace import find_missing_requirement
from harness.scenarios import prepare_sell_outs, run_random_faults

Sample = dict[str, int]
RESOURCE_NAMES = ("resident_bytes", "disk_bytes", "descriptor_count")


def run_round(cluster: Cluster, seed: int, has_faults: bool) -> tuple[int, bool]:
    """Returns the count of checked operations and whether they passed. Deletes its sales."""
    prefix, deployment = f"round-{seed}", cluster.deployment
    with record_experiment(cluster, seed) as experiment:
        use_every_client(experiment.workload)
        experiment.create_sale(f"{prefix}-steady", traffic=MIXED_TRAFFIC)
        experiment.create_sale(f"{prefix}-paused",
                               traffic=replace(MIXED_TRAFFIC, claim_rate=100, pause_rate=1))
        # A large ledger makes memory and disk that a deletion does not free measurable.
        deployment.create_sale(f"{prefix}-bulk", UNLIMITED_CAPACITY // 50)
        with run_flood(deployment, deployment.gateways[:1], f"{prefix}-bulk"):
            time.sleep(0.5)
        sales = prepare_sell_outs(experiment, prefix)
        if has_faults:
            run_random_faults(experiment, sales)
        experiment.wait_for_progress(f"{prefix}-steady")
        has_passed = True
        try:
            experiment.verify_history()
        except ViolationError as error:
            has_passed = False
            print(f"seed {seed}: {error}", flush=True)
            experiment.history.write_file(cluster.directory / f"history-{seed}.jsonl")
    for sale in (*experiment.capacities, f"{prefix}-bulk"):
        deployment.call_api("POST", f"/v1/sales/{sale}/close")
        deployment.call_api("DELETE", f"/v1/sales/{sale}")
    return len(experiment.history.operations), has_passed


def print_growth(samples_by_role: dict[str, list[Sample]]) -> None:
    print("maximum over each role's nodes in each third of the run:")
    for role, samples in samples_by_role.items():
        thirds = [samples[index * len(samples) // 3:(index + 1) * len(samples) // 3]
                  for index in range(3)]
        for name in RESOURCE_NAMES:
            print(f"{role:9}{name:17}", *(f"{max(sample[name] for sample in third):>13,}"
                                          for third in thirds))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--minutes", type=float, default=20)
    parser.add_argument("--seed", type=int, default=0, help="seed of the first round")
    parser.add_argument("--out", type=Path, required=True,
                        help="new directory for the logs and resources.csv")
    parser.add_argument("--no-faults", action="store_true",
                        help="never restart a node, because a restart hides a memory leak")
    arguments = parser.parse_args()
    if reason := find_missing_requirement():
        sys.exit(reason)
    build_drivers()
    samples_by_role: dict[str, list[Sample]] = defaultdict(list)
    start, seed, operation_count = time.monotonic(), arguments.seed, 0
    failure_count = 0
    with (run_cluster(arguments.out) as cluster,
          (arguments.out / "resources.csv").open("w", buffering=1) as output):
        writer = csv.DictWriter(output, ("seconds", "node", *RESOURCE_NAMES))
        writer.writeheader()
        while time.monotonic() - start < arguments.minutes * 60:
            round_operation_count, has_passed = run_round(cluster, seed, not arguments.no_faults)
            operation_count += round_operation_count
            failure_count += not has_passed
            seconds = round(time.monotonic() - start)
            for node in cluster.nodes:
                sample = cluster.measure_resources(node)
                samples_by_role[node.role].append(sample)
                writer.writerow({"seconds": seconds, "node": node.id, **sample})
            print(f"{seconds} s: seed {seed} {'passed' if has_passed else 'FAILED'}, "
                  f"{operation_count} operations so far", flush=True)
            seed += 1
        print(f"peak messages/s: {max(cluster.message_peaks.values())}")
    print_growth(samples_by_role)
    if failure_count:
        sys.exit(f"{failure_count} rounds violated a promise")


if __name__ == "__main__":
    main()
