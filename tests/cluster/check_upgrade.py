"""Upgrades clusters that a released binary has planned and filled. Needs that binary:

TALLYTREE_OLD_BINARY=PATH python3 -m pytest tests/cluster/check_upgrade.py
"""

import os
import subprocess
from pathlib import Path

import pytest

from api_clients import read_sale
from data_fixture import (create_format_2_sales, create_sales, force_snapshots, list_replicas,
                          read_state, remove_pacing_key, retry_claim, wait_for_receipts)
from local_cluster import BINARY, Cluster, generate_loopback_address, run_tallytree, wait_until

OLD_BINARY = str(Path(os.environ["TALLYTREE_OLD_BINARY"]).resolve())
OLD_VERSION = run_tallytree("--version", binary=OLD_BINARY).stdout.split()[-1]


@pytest.fixture
def old_cluster(plan_cluster):
    # On one host a follower would trail, which makes force_snapshots slow.
    hosts = ",".join(generate_loopback_address() for _ in range(3))
    cluster = plan_cluster("--root-hosts", hosts, "--shard-hosts", hosts, binary=OLD_BINARY)
    cluster.config_path.write_text(remove_pacing_key(cluster.config_path.read_text()))
    cluster.start_cluster()
    return cluster


def select_old_fields(value: object, old_value: object) -> object:
    """Returns value without the fields that old_value lacks, at any depth."""
    if isinstance(value, dict) and isinstance(old_value, dict):
        return {key: select_old_fields(value[key], old_value[key]) for key in old_value}
    if isinstance(value, list) and isinstance(old_value, list) and len(value) == len(old_value):
        return list(map(select_old_fields, value, old_value))
    return value


def create_all_sales(cluster: Cluster, phase: str) -> list[dict]:
    claims = create_format_2_sales(cluster, phase) if OLD_VERSION != "0.1.0" else []
    return claims + create_sales(cluster, phase)


def restart_cluster(cluster: Cluster, binary: str) -> None:
    cluster.kill_nodes()
    cluster.binary = binary
    cluster.start_nodes(*cluster.nodes)
    cluster.wait_until_healthy()


def run_node(cluster: Cluster, node_id: str, binary: str) -> subprocess.CompletedProcess:
    return run_tallytree("node", "--config", cluster.config_path, "--id", node_id, "--data-dir",
                         cluster.get_data_directory(node_id), binary=binary, check=False)


def read_files(directory: Path) -> dict[str, bytes]:
    return {path.name: path.read_bytes() for path in directory.iterdir()}


def test_upgrade_keeps_every_sale_and_the_plan(old_cluster):
    cluster = old_cluster
    claims = create_all_sales(cluster, "snapshot")
    force_snapshots(cluster)
    claims += create_all_sales(cluster, "log")
    wait_for_receipts(cluster)
    state = read_state(cluster)

    # The second start reads old and new records.
    for key in "first", "second":
        restart_cluster(cluster, BINARY)
        new_state = read_state(cluster)
        assert new_state.keys() == state.keys()
        assert select_old_fields(new_state, state) == state
        retries = [retry_claim(cluster, claim) for claim in claims]
        assert select_old_fields(retries, claims) == claims
        seat = read_sale(cluster, "log-open")["granted"] + 1
        assert cluster.claim_seat("log-open", key).body["seat"] == seat
        wait_for_receipts(cluster)
        state = read_state(cluster)

    cluster.run_plan("--extend", "--gateways", 4)
    cluster.start_nodes("gateway-3")
    cluster.wait_until_ready("gateway-3")
    assert cluster.claim_seat("log-open", "second", "gateway-3").body["seat"] == seat

    cluster.kill_nodes()
    for node_id in list_replicas(cluster):
        files = read_files(cluster.get_data_directory(node_id))
        assert "format version" in run_node(cluster, node_id, OLD_BINARY).stderr
        assert read_files(cluster.get_data_directory(node_id)) == files


def test_old_binary_starts_after_a_failed_upgrade(old_cluster):
    cluster = old_cluster
    claims = create_all_sales(cluster, "log")
    wait_for_receipts(cluster)
    state = read_state(cluster)
    cluster.kill_nodes()

    # Each replica replays its log, and is stopped before it has heard from its peers.
    cluster.binary = BINARY
    for node_id in list_replicas(cluster):
        cluster.get_log_path(node_id).unlink()
        cluster.start_nodes(node_id)
        wait_until(lambda: "serves HTTP" in cluster.get_log_path(node_id).read_text(),
                   f"{node_id} has replayed its log")
        cluster.stop_node(node_id)

    restart_cluster(cluster, OLD_BINARY)
    assert read_state(cluster) == state
    assert [retry_claim(cluster, claim) for claim in claims] == claims


@pytest.mark.parametrize("node_id", ["gateway-1", "combiner-1", "shard-0-0", "root-2"])
def test_mixed_cluster_refuses_the_new_node_and_keeps_selling(old_cluster, node_id):
    cluster = old_cluster
    sale = cluster.create_sale(10)
    assert cluster.claim_seat(sale, "before").body["seat"] == 1
    cluster.stop_node(node_id)
    cluster.binary = BINARY
    cluster.start_nodes(node_id)

    wait_until(lambda: "wire version" in cluster.get_log_path(node_id).read_text(),
               f"{node_id} logs the cause")
    status = cluster.run_json_command("status", check=False)
    assert f"{node_id} is not ready" in status["problems"]
    assert any("different versions" in warning for warning in status["warnings"])
    assert cluster.claim_seat(sale, "during").body["seat"] == 2

    cluster.stop_node(node_id)
    cluster.binary = OLD_BINARY
    cluster.start_nodes(node_id)
    cluster.wait_until_healthy()
    assert cluster.export_seats(sale) == {"before": 1, "during": 2}
