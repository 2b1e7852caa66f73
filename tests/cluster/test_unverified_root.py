"""A root that has restarted, and that waits for a stopped shard to verify its log."""

import shutil
import signal
import time

import pytest

from api_clients import connect_socket, encode_http_claim
from known_issues import PlanCluster, start_small_cluster
from local_cluster import Cluster, Response, wait_until

KEYS = [f"key-{index}" for index in range(40)]


@pytest.fixture
def cluster(plan_cluster: PlanCluster) -> Cluster:
    return start_small_cluster(plan_cluster, shards=2)


@pytest.fixture
def sale(cluster: Cluster) -> str:
    name: str = cluster.create_sale(100, hold_seconds=3600, waitlist_capacity=5)
    cluster.claim_seats(name, KEYS)
    return name


def list_replicas(cluster: Cluster, *groups: str) -> list[str]:
    return [node_id for node_id in cluster.nodes if node_id.startswith(groups)]


def start_without_second_shard(cluster: Cluster, sale: str) -> tuple[str, Response]:
    """Starts the stopped replicas. Returns a key of the first shard, and its lookup."""
    def find_served_key() -> tuple[str, Response] | None:
        lookups = ((key, cluster.send_request("GET", f"/v1/sales/{sale}/claims/{key}"))
                   for key in KEYS)
        return next(((key, lookup) for key, lookup in lookups if lookup.status == 200), None)

    cluster.start_nodes(*list_replicas(cluster, "root", "shard-0"))
    result: tuple[str, Response] = wait_until(find_served_key, "the first shard answers")
    return result


def test_holds_expire_only_while_clients_can_subscribe(cluster: Cluster) -> None:
    sale = cluster.create_sale(100, hold_seconds=4, waitlist_capacity=5)
    cluster.claim_seats(sale, KEYS)
    cluster.kill_nodes(*list_replicas(cluster, "root", "shard"))
    key, _ = start_without_second_shard(cluster, sale)
    path = f"/v1/sales/{sale}/claims/{key}"
    time.sleep(5)
    assert cluster.send_request("HEAD", f"/v1/sales/{sale}/events").status == 503
    assert cluster.send_with_retries("GET", path).body["status"] == "held"
    cluster.start_nodes(*list_replicas(cluster, "shard-1"))
    wait_until(lambda: cluster.send_with_retries("GET", path).body["status"] == "expired",
               "the hold expires")


def test_loss_of_a_confirmation_by_both_groups_stops_the_sale(cluster: Cluster, sale: str) -> None:
    restored_nodes = list_replicas(cluster, "root", "shard-0")
    directories = [cluster.get_data_directory(node_id) for node_id in restored_nodes]
    cluster.kill_nodes(*list_replicas(cluster, "root", "shard"))
    for directory in directories:
        shutil.copytree(directory, directory.with_suffix(".copy"))
    key, lookup = start_without_second_shard(cluster, sale)
    confirmation = cluster.send_with_retries("POST", f"/v1/sales/{sale}/claims/{key}/confirm",
                                             {"expires_at": lookup.body["expires_at"]})
    if confirmation.status != 200:
        pytest.fail(f"the confirmation got {confirmation.body}")
    time.sleep(0.5)

    cluster.kill_nodes(*restored_nodes)
    for directory in directories:
        shutil.rmtree(directory)
        directory.with_suffix(".copy").rename(directory)
    cluster.start_nodes(*list_replicas(cluster, "root", "shard"))
    assert cluster.send_with_retries("GET", f"/v1/sales/{sale}").status == 500


def test_release_of_a_withheld_seat_is_not_refused(cluster: Cluster, sale: str) -> None:
    keys = [f"late-{index}" for index in range(20)]
    with connect_socket(cluster) as connection:
        # The first shard stores and reports its keys, but does not receive their block.
        with cluster.pause_nodes(*list_replicas(cluster, "root")):
            connection.sendall(b"".join(encode_http_claim(cluster, sale, key) for key in keys))
            time.sleep(0.08)
            cluster.send_signal(signal.SIGSTOP, *list_replicas(cluster, "shard-0"))
        time.sleep(0.3)
        cluster.kill_nodes(*list_replicas(cluster, "root", "shard"))
    start_without_second_shard(cluster, sale)
    path = f"/v1/sales/{sale}/claims"
    refused_keys = [key for key in keys
                    if cluster.send_request("POST", f"{path}/{key}/release").status == 404]
    cluster.start_nodes(*list_replicas(cluster, "shard-1"))
    cluster.wait_until_healthy()
    assert not set(refused_keys) & set(cluster.export_seats(sale))
