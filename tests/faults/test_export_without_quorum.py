"""The runbook's export after the loss of two of three regions under load, with its own command."""

import csv
import re
import shutil
from pathlib import Path

from blackbox.workload import Traffic
from harness.cluster import Shape
from harness.experiment import run_experiment
from harness.runbook import Procedure, run_tallytree

TRAFFIC = Traffic(claim_rate=400, replay_rate=40, read_rate=20)


def list_uncommitted_seats(warnings: str) -> set[int]:
    ranges = re.findall(r"seats? (\d+)(?:-(\d+))?", warnings.partition("may be uncommitted:")[2])
    return {seat for first, last in ranges for seat in range(int(first), int(last or first) + 1)}


def test_one_region_gives_only_true_rows_and_two_give_every_reply(cluster_directory: Path,
                                                                  seed: int) -> None:
    shape = Shape(root_replica_count=3, shard_replica_count=3)
    with run_experiment(cluster_directory, seed, shape) as experiment:
        cluster = experiment.cluster
        procedure = Procedure(cluster, "Exporting without a quorum", step_count=4)
        regions = [[node for node in cluster.nodes
                    if node.role in ("root", "shard") and node.id.endswith(f"-{index}")]
                   for index in range(3)]
        experiment.create_sale("tour", traffic=TRAFFIC, sold_count=200)
        experiment.wait_for_clients()
        experiment.wait_for_progress("tour")

        exports = []
        with experiment.record_outage("two regions are lost"):
            cluster.kill_nodes(regions[1] + regions[2])
            cluster.kill_nodes(regions[0])
            for region in regions[:2]:
                for node in region:
                    shutil.copytree(cluster.get_data_directory(node),
                                    cluster.directory.parent / "survivors" / node.id)
                result = procedure.run_step(3, check=False)
                with (cluster.directory.parent / "tour.csv").open() as file:
                    exports.append(({int(row["seat"]): row["key"] for row in csv.DictReader(file)},
                                    result))
            replies = {claim.reply["seat"]: claim.key
                       for claim in experiment.select_operations("claim", "tour", "ok")}
            for region in regions:
                for node in region:
                    cluster.start_node(node)
        shutil.rmtree(cluster.directory.parent / "survivors")
        experiment.wait_for_progress("tour")
        experiment.verify_history()

        online_rows = csv.DictReader(run_tallytree(cluster, "sale export tour").stdout.splitlines())
        final_keys = {int(row["seat"]): row["key"] for row in online_rows}
        for keys, result in exports:
            false_seats = {seat for seat, key in keys.items() if final_keys.get(seat) != key}
            assert false_seats <= list_uncommitted_seats(result.stderr)
        (minority_keys, minority), (majority_keys, majority) = exports
        assert minority_keys and minority.returncode == 3
        assert "shard-0 has an intact directory of only 1 of its 3 replicas" in minority.stderr
        assert replies.items() <= majority_keys.items()
        assert "intact directory" not in majority.stderr
