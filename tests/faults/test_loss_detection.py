"""The evidence that reveals lost commits, and what `init` does with emptied groups."""

import json
import signal
import subprocess
import time

import pytest

from blackbox.history import Operation, get_time
from blackbox.workload import Traffic
from harness import disks
from harness.cluster import BINARY, wait_until

SOLD_COUNT = 20
REPLICA_ROLES = ("root", "shard")
PROBE_TRAFFIC = Traffic(claim_rate=100, replay_rate=100, read_rate=50)


def select_nodes(cluster, *roles):
    return [node for node in cluster.nodes if node.role in roles]


def run_operator_command(experiment, *arguments):
    return subprocess.run([BINARY, *arguments, "--config", experiment.deployment.config_path],
                          capture_output=True, text=True, timeout=100)


def send_claims(experiment, prefix):
    """Sends one claim for each of SOLD_COUNT keys, spread over the gateways. Does not wait."""
    claims = [Operation("claim", "sale", experiment.gateway_ids[index % 4], key=f"{prefix}-{index}")
              for index in range(SOLD_COUNT)]
    experiment.workload.send_operations(claims)
    return claims


def sell_seats(experiment):
    experiment.create_sale("sale", 1000)
    claims = send_claims(experiment, "early")
    experiment.wait_for_clients()
    assert {claim.outcome for claim in claims} == {"ok"}


def get_backup_directory(cluster, node):
    return cluster.get_data_directory(node).with_name(f"{node.id}.backup")


def back_up_before_a_grant(experiment, backed_up_nodes):
    """Copies disks at a time when the shards hold keys without a block and the root's latest tick.

    Returns once those keys have their seats.
    """
    cluster = experiment.cluster
    roots, shards = select_nodes(cluster, "root"), select_nodes(cluster, "shard")
    for node in roots:
        cluster.signal_node(node, signal.SIGSTOP)
    experiment.workload.schedule_claims([("sale", get_time())] * SOLD_COUNT,
                                        Traffic(duplicate_fraction=0))
    time.sleep(0.3)
    paused_shards = [node for node in shards if node in backed_up_nodes]
    for node in paused_shards:
        cluster.signal_node(node, signal.SIGSTOP)
    time.sleep(0.01)
    for node in backed_up_nodes:
        disks.copy_directory(cluster.get_data_directory(node), get_backup_directory(cluster, node))
    for node in (*paused_shards, *roots):
        cluster.signal_node(node, signal.SIGCONT)
    deadline = get_time() + 30
    while len(experiment.select_operations("claim", "sale", "ok")) < 2 * SOLD_COUNT:
        assert get_time() < deadline, "the keys got no seats in 30 s"
        time.sleep(0.0002)


def restart_with_damage(cluster, stopped_nodes, restored_nodes=(), emptied_nodes=()):
    """Returns the time at which every node of `stopped_nodes` was down."""
    cluster.kill_nodes(stopped_nodes)
    for node in restored_nodes:
        disks.copy_directory(get_backup_directory(cluster, node), cluster.get_data_directory(node))
    for node in emptied_nodes:
        disks.clear_directory(cluster.get_data_directory(node))
    damage_time = get_time()
    for node in sorted(stopped_nodes, key=lambda node: node.role in REPLICA_ROLES):
        cluster.start_node(node)
    return damage_time


def assert_sale_stops(experiment, damage_time):
    """Every gateway must come to report data_loss, and no reply may contradict an earlier one."""
    experiment.workload.start_traffic("sale", PROBE_TRAFFIC)
    for gateway in experiment.gateway_ids:
        def get_final_outcome():
            outcome = experiment.workload.execute_operation(
                Operation("claim", "sale", gateway, key=f"new-{gateway}")).outcome
            return outcome not in ("unavailable", "lost", "not_sent") and outcome
        assert wait_until(get_final_outcome, f"{gateway} answers a claim") == "data_loss"
    experiment.workload.close_connections()
    grants = experiment.select_operations("claim", "sale", "ok")
    earlier = {(grant.key, grant.reply["seat"]) for grant in grants if grant.start < damage_time}
    assert {(grant.key, grant.reply["seat"]) for grant in grants} == earlier
    assert len({key for key, _ in earlier}) == len({seat for _, seat in earlier}) == len(earlier)
    for read in experiment.select_operations("read", "sale", "ok", damage_time):
        assert read.reply["count"] >= len(earlier), read


@pytest.mark.parametrize("surviving_role", ["combiner", "gateway"])
def test_combiners_or_gateways_reveal_a_rollback_that_no_disk_shows(experiment, surviving_role):
    """Restoring the shards too stands for their crash before they have logged the blocks."""
    cluster = experiment.cluster
    sell_seats(experiment)
    replicas = select_nodes(cluster, *REPLICA_ROLES)
    back_up_before_a_grant(experiment, replicas)
    damage_time = restart_with_damage(
        cluster, [node for node in cluster.nodes if node.role != surviving_role], replicas)
    assert_sale_stops(experiment, damage_time)
    status, reply = experiment.deployment.send_request(
        experiment.deployment.gateways[0], "PUT", "/v1/sales/unknown", {"capacity": 5})
    assert (status, reply.get("code")) == (500, "data_loss")


@pytest.mark.parametrize("path", ["/v1/sales/sale", "/v1/sales/sale/seats"], ids=["read", "page"])
def test_rollback_of_seats_that_a_read_or_page_has_shown_is_detected(experiment, path):
    """No process survives, so the shards must have logged the blocks before the reply."""
    cluster = experiment.cluster
    sell_seats(experiment)
    roots = select_nodes(cluster, "root")
    back_up_before_a_grant(experiment, roots)
    reply = experiment.deployment.call_api("GET", path)
    damage_time = restart_with_damage(cluster, cluster.nodes, roots)
    assert (reply.get("granted") or len(reply["seats"])) == 2 * SOLD_COUNT
    assert_sale_stops(experiment, damage_time)


@pytest.mark.parametrize("emptied_roles, surviving_roles, evidence", [
    (("root",), (), "shard"), (REPLICA_ROLES, ("combiner",), "combiner"),
    (REPLICA_ROLES, ("gateway",), "gateway")], ids=["shard", "combiner", "gateway"])
def test_init_refuses_an_empty_root(experiment, emptied_roles, surviving_roles, evidence):
    cluster = experiment.cluster
    sell_seats(experiment)
    stopped_nodes = [node for node in cluster.nodes if node.role not in surviving_roles]
    restart_with_damage(cluster, stopped_nodes, emptied_nodes=select_nodes(cluster, *emptied_roles))
    result = run_operator_command(experiment, "init", "--timeout", "30")
    assert result.returncode == 1, result
    assert evidence in result.stderr, result
    claims = send_claims(experiment, "late")
    experiment.wait_for_clients()
    assert {claim.outcome for claim in claims} <= {"unavailable", "not_sent"}
    # A group that init had created would have held an election by now.
    assert {experiment.deployment.fetch_status(node)["term"]
            for node in select_nodes(cluster, *emptied_roles)} == {0}


def test_init_creates_an_empty_cluster_once_no_node_knows_a_sale(experiment):
    cluster, deployment = experiment.cluster, experiment.deployment
    sell_seats(experiment)
    sale_id = deployment.call_api("GET", "/v1/sales/sale")["sale_id"]
    restart_with_damage(cluster, cluster.nodes, emptied_nodes=select_nodes(cluster, *REPLICA_ROLES))
    result = run_operator_command(experiment, "init")
    assert result.returncode == 0, result
    cluster.wait_until_ready()
    assert deployment.call_api("GET", "/v1/sales") == {"sales": []}
    assert deployment.call_api("PUT", "/v1/sales/other", {"capacity": 5})["sale_id"] != sale_id


def test_init_recreates_an_emptied_shard_and_its_sales_stop(experiment):
    cluster, deployment = experiment.cluster, experiment.deployment
    sell_seats(experiment)
    rows = {row[:3] for row in deployment.fetch_rows("sale")}
    replicas = deployment.get_nodes("shard", 0)
    damage_time = restart_with_damage(cluster, replicas, emptied_nodes=replicas)
    result = run_operator_command(experiment, "init")
    assert result.returncode == 0, result
    experiment.create_sale("other")
    experiment.wait_for_progress("other")
    assert_sale_stops(experiment, damage_time)
    export = run_operator_command(experiment, "sale", "export", "sale", "--format", "jsonl")
    assert export.returncode == 3, export
    surviving_rows = {(row["seat"], row["key"], row["granted_at"])
                      for row in map(json.loads, export.stdout.splitlines())}
    assert set() < surviving_rows < rows
