"""Most replicas of a group lose their logs, beside outdated ones, and every process restarts."""

import json
import shutil
from collections.abc import Callable
from pathlib import Path

import pytest

from api_clients import read_sale
from local_cluster import Cluster, wait_until

BLOCK_SIZE = 4096
DATA_LOSS_EXIT_CODE = 3


def restore_backup(directory: Path) -> None:
    shutil.rmtree(directory)
    directory.with_suffix(".copy").rename(directory)


def corrupt_last_segment(directory: Path) -> None:
    """Flips a bit in the second record that the last process has written."""
    segment = max(path for path in directory.glob("log-*") if any(path.read_bytes()))
    content = bytearray(segment.read_bytes())
    content[BLOCK_SIZE] ^= 1
    segment.write_bytes(content)


DAMAGES: dict[str, Callable[[Path], None]] = {
    "empty": shutil.rmtree, "old": restore_backup, "corrupted": corrupt_last_segment}


def start_sale(plan_cluster: Callable[..., Cluster], replica_count: int) -> tuple[Cluster, str]:
    """Returns a cluster in which the key "before" has seat 1. Each replica has a backup."""
    cluster = plan_cluster("--combiners", 0, "--root-replicas", replica_count,
                           "--shard-replicas", replica_count, gateways=2, shards=1)
    cluster.start_cluster()
    sale = cluster.create_sale(100)
    cluster.claim_seat(sale, "before")
    read_sale(cluster, sale)
    cluster.kill_nodes()
    for node_id in cluster.list_nodes("root") + cluster.list_nodes("shard"):
        directory = cluster.get_data_directory(node_id)
        shutil.copytree(directory, directory.with_suffix(".copy"))
    cluster.start_nodes(*cluster.nodes)
    cluster.wait_until_healthy()
    return cluster, sale


def list_replicas(cluster: Cluster, indexes: slice) -> list[str]:
    return cluster.list_nodes("root")[indexes] + cluster.list_nodes("shard")[indexes]


def wait_until_listening(cluster: Cluster) -> None:
    wait_until(lambda: all(node["reachable"] for node in cluster.run_json_command(
        "status", check=False)["nodes"] if node["id"] in cluster.processes), "the nodes listen")


def sell_without_minority(cluster: Cluster, sale: str, replica_count: int) -> None:
    """Sells seat 2 without the first replicas of each group, and then kills every node."""
    cluster.kill_nodes(*list_replicas(cluster, slice(replica_count // 2)))
    assert cluster.claim_seat(sale, "during").body["seat"] == 2
    cluster.kill_nodes()


@pytest.mark.parametrize("replica_count, damage",
                         [(3, "empty"), (3, "old"), (3, "corrupted"), (5, "empty")])
def test_sale_stops_and_its_surviving_seats_are_exported(
        plan_cluster: Callable[..., Cluster], replica_count: int, damage: str) -> None:
    cluster, sale = start_sale(plan_cluster, replica_count)
    sell_without_minority(cluster, sale, replica_count)
    for node_id in list_replicas(cluster, slice(replica_count // 2, None)):
        DAMAGES[damage](cluster.get_data_directory(node_id))
    cluster.start_nodes(*cluster.nodes)
    wait_until_listening(cluster)

    assert cluster.claim_seat(sale, "after").body.get("code") == "data_loss"
    wait_until(lambda: "stopped with data_loss" in cluster.run_command(
        "status", check=False).stdout, "status reports the stopped sale")
    export = cluster.run_command("sale", "export", sale, "--json", check=False)
    assert export.returncode == DATA_LOSS_EXIT_CODE, export.stderr
    assert [(row["key"], row["seat"]) for row in map(json.loads, export.stdout.splitlines())] == [
        ("before", 1)]


def test_two_empty_disks_of_five_wait_for_the_only_copy_of_a_commit(
        plan_cluster: Callable[..., Cluster]) -> None:
    cluster, sale = start_sale(plan_cluster, 5)
    sell_without_minority(cluster, sale, 5)
    for node_id in list_replicas(cluster, slice(2, 4)):
        shutil.rmtree(cluster.get_data_directory(node_id))
    late_nodes = list_replicas(cluster, slice(4, None))
    cluster.start_nodes(*(node_id for node_id in cluster.nodes if node_id not in late_nodes))
    wait_until_listening(cluster)

    # The claim waits for its deadline, in which four replicas would elect a leader.
    response = cluster.send_request("POST", f"/v1/sales/{sale}/claims",
                                    headers={"Idempotency-Key": "after"})
    assert response.status == 503, response.body
    cluster.start_nodes(*late_nodes)
    assert cluster.claim_seat(sale, "after").body["seat"] == 3
    cluster.wait_until_healthy()
