"""A change of many nodes' ports is rolled out by a rolling restart."""

import re
import signal
import socket

import pytest

from known_issues import PlanCluster
from local_cluster import Cluster, wait_until
from proxies import is_listening

PORT_OFFSET = 500


@pytest.fixture
def small_cluster(plan_cluster: PlanCluster) -> Cluster:
    cluster = plan_cluster("--combiners", 0, gateways=2, shards=1)
    cluster.start_cluster()
    return cluster


def shift_ports(cluster: Cluster, key: str, offset: int) -> None:
    cluster.config_path.write_text(re.sub(
        rf"{key} = (\d+)", lambda match: f"{key} = {int(match[1]) + offset}",
        cluster.config_path.read_text()))
    for node in cluster.nodes.values():
        if key in node:
            node[key] += offset
    cluster.send_signal(signal.SIGHUP)


@pytest.mark.parametrize("key", ["http_port", "peer_port"])
def test_rolling_restart_applies_changed_ports(small_cluster: Cluster, key: str) -> None:
    cluster = small_cluster
    sale = cluster.create_sale(10)
    shift_ports(cluster, key, PORT_OFFSET)
    node_ids = [node_id for node_id in reversed(cluster.nodes) if key in cluster.nodes[node_id]]
    expected_warnings = {f"{node_id} needs a restart to apply {key}" for node_id in node_ids}
    wait_until(lambda: expected_warnings <= set(
        cluster.run_json_command("status", check=False)["warnings"]), "status names the ports")
    for seat, node_id in enumerate(node_ids, 1):
        cluster.restart_node(node_id)
        cluster.wait_until_healthy()
        assert cluster.claim_seat(sale, node_id).body["seat"] == seat


@pytest.mark.parametrize("key", ["http_port", "peer_port"])
def test_reverted_change_releases_the_port(small_cluster: Cluster, key: str) -> None:
    shift_ports(small_cluster, key, PORT_OFFSET)
    address = small_cluster.get_address("root-0", key)
    wait_until(lambda: is_listening(address), "the changed port is open")
    shift_ports(small_cluster, key, -PORT_OFFSET)
    wait_until(lambda: not is_listening(address), "the changed port is closed")
    small_cluster.wait_until_healthy()


def test_port_in_use_blocks_the_restart(small_cluster: Cluster) -> None:
    host, port = small_cluster.get_address("root-0", "peer_port")
    with socket.create_server((host, port + PORT_OFFSET)):
        shift_ports(small_cluster, "peer_port", PORT_OFFSET)
        wait_until(lambda: "root-0 cannot reload" in small_cluster.run_command(
            "status", "--safe-to-stop", "root-0", check=False).stdout, "the stop is refused")
