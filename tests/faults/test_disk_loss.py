"""A group loses more disks than it is designed to survive."""

import subprocess
import time
from contextlib import suppress

import pytest

from blackbox.deployment import REQUEST_ERRORS
from blackbox.history import get_time
from blackbox.workload import Traffic
from harness import disks
from harness.cluster import BINARY, wait_until
from harness.faults import back_up_replica

OBSERVATION_SECONDS = 4
PROBE_TRAFFIC = Traffic(claim_rate=100, replay_rate=200, read_rate=200, lookup_rate=100)


def run_init(experiment):
    """An operator's likely reaction to the outage. Returns after OBSERVATION_SECONDS."""
    with subprocess.Popen([BINARY, "init", "--config", experiment.deployment.config_path],
                          stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as init:
        time.sleep(OBSERVATION_SECONDS)
        init.kill()


def damage_group(cluster, group, backups, restarts_all_nodes):
    """Restores `backups`, or clears the disks if there are none. Returns the time of the damage."""
    stopped = cluster.nodes if restarts_all_nodes else group
    cluster.kill_nodes(stopped)
    for node in group:
        if backups:
            disks.copy_directory(backups[node], cluster.get_data_directory(node))
        else:
            disks.clear_directory(cluster.get_data_directory(node))
    damage_time = get_time()
    for node in stopped:
        cluster.start_node(node)
    return damage_time


def sell_seats(experiment, capacity, sold_count):
    experiment.create_sale("sale", capacity, sold_count=sold_count)
    experiment.wait_for_clients()
    return {row.key: row.seat for row in experiment.deployment.fetch_rows("sale")}


def assert_no_wrong_answer(experiment, seat_by_key, damage_time):
    granted_count = len(seat_by_key)
    for grant in experiment.select_operations("claim", "sale", "ok"):
        assert seat_by_key.setdefault(grant.key, grant.reply["seat"]) == grant.reply["seat"], grant
    assert len(set(seat_by_key.values())) == len(seat_by_key), "a seat was issued to two keys"
    for operation in experiment.history.operations:
        if operation.start < damage_time:
            continue
        assert operation.outcome not in ("closed", "unknown_sale", "malformed"), operation
        if operation.outcome == "sold_out":
            assert operation.key not in seat_by_key, operation
            assert granted_count == experiment.capacities["sale"], operation
        if operation.kind == "read" and operation.outcome == "ok":
            assert operation.reply["count"] >= granted_count, operation
        if operation.outcome == "no_seat":
            assert seat_by_key.get(operation.key, granted_count + 1) > granted_count, operation


@pytest.mark.parametrize("restarts_all_nodes", [False, True], ids=["group_restart", "full_restart"])
@pytest.mark.parametrize("extent", ["majority", "all"])
@pytest.mark.parametrize("damage", ["empty", "old"])
@pytest.mark.parametrize("role", ["root", "shard"])
def test_group_never_reissues_a_seat(experiment, role, damage, extent, restarts_all_nodes):
    """The group may recover from an intact replica. Otherwise it must name the loss."""
    cluster, workload = experiment.cluster, experiment.workload
    group = cluster.get_group(cluster.find_replica(role, "leader"))
    experiment.create_sale("sale", sold_count=200)
    experiment.wait_for_clients()
    backups = {node: back_up_replica(cluster, node) for node in group}
    # A minority is down during the next claims, so the other disks have all their copies.
    leader = cluster.find_replica(role, "leader")
    lagging_replicas = [node for node in group if node != leader][:len(group) // 2]
    cluster.kill_nodes(lagging_replicas)
    workload.schedule_claims([("sale", get_time())] * 200)
    experiment.wait_for_clients()
    seat_by_key = {row.key: row.seat for row in experiment.deployment.fetch_rows("sale")}
    assert len(seat_by_key) == 400

    stopped = [node for node in cluster.processes if restarts_all_nodes or node in group]
    cluster.kill_nodes(stopped)
    for node in (node for node in group if extent == "all" or node not in lagging_replicas):
        if damage == "old":
            disks.copy_directory(backups[node], cluster.get_data_directory(node))
        else:
            disks.clear_directory(cluster.get_data_directory(node))
    damage_time = get_time()
    for node in (*stopped, *lagging_replicas):
        cluster.start_node(node)
    workload.start_traffic("sale", PROBE_TRAFFIC)
    run_init(experiment)
    workload.close_connections()

    assert_no_wrong_answer(experiment, seat_by_key, damage_time)
    outcomes = {operation.outcome for operation in experiment.history.operations
                if operation.start > damage_time}
    if damage == "empty" and extent == "all":
        # Empty replicas wait for `init`; they cannot know that they ever held data.
        assert outcomes & {"data_loss", "unavailable"}
    else:
        assert "data_loss" in outcomes


@pytest.mark.parametrize("restarts_all_nodes", [False, True], ids=["group_restart", "full_restart"])
@pytest.mark.parametrize("damage", ["empty", "old"])
@pytest.mark.parametrize("role", ["root", "shard"])
def test_group_forgets_a_sold_out_sale(experiment, role, damage, restarts_all_nodes):
    """The sale's creator repeats its idempotent PUT, which must not sell the seats again."""
    cluster, deployment = experiment.cluster, experiment.deployment
    group = cluster.get_group(cluster.find_replica(role, "leader"))
    backups = {node: back_up_replica(cluster, node) for node in group if damage == "old"}
    seat_by_key = sell_seats(experiment, 200, 200)
    experiment.wait_for_alarms("sale")
    damage_time = damage_group(cluster, group, backups, restarts_all_nodes)
    experiment.workload.start_traffic("sale", PROBE_TRAFFIC)
    run_init(experiment)
    for gateway in deployment.gateways:
        with suppress(*REQUEST_ERRORS):
            status, _ = deployment.send_request(gateway, "PUT", "/v1/sales/sale", {"capacity": 200})
            assert status != 201, "the sale was created a second time"
    time.sleep(0.5)
    experiment.workload.close_connections()
    assert_no_wrong_answer(experiment, seat_by_key, damage_time)


def test_root_rollback_with_a_crash_right_after_replies(experiment):
    cluster, workload = experiment.cluster, experiment.workload
    group = experiment.deployment.get_nodes("root")
    sell_seats(experiment, 1000, 10)
    backups = {node: back_up_replica(cluster, node) for node in group}
    time.sleep(0.5)
    workload.schedule_claims([("sale", get_time())] * 20, Traffic(duplicate_fraction=0))
    while len(grants := {grant.key: grant.reply["seat"] for grant
                         in experiment.select_operations("claim", "sale", "ok")}) < 30:
        cluster.assert_nodes_running()
        time.sleep(0.0002)
    damage_time = damage_group(cluster, group, backups, restarts_all_nodes=True)
    workload.replay_claims("sale")
    time.sleep(OBSERVATION_SECONDS)
    workload.close_connections()
    assert_no_wrong_answer(experiment, grants, damage_time)


def test_root_rollback_does_not_reuse_the_name_of_a_deleted_sale(experiment):
    cluster, deployment = experiment.cluster, experiment.deployment
    group = deployment.get_nodes("root")
    backups = {node: back_up_replica(cluster, node) for node in group}
    sell_seats(experiment, 20, 20)
    experiment.wait_for_alarms("sale")
    deployment.call_api("DELETE", "/v1/sales/sale")
    time.sleep(0.5)
    damage_group(cluster, group, backups, restarts_all_nodes=True)

    def find_final_status():
        with suppress(*REQUEST_ERRORS):
            status, _ = deployment.send_request(deployment.gateways[0], "PUT", "/v1/sales/sale",
                                                {"capacity": 20})
            return None if status in (429, 503) else status

    assert wait_until(find_final_status, "PUT has a final status", 30) == 500


def test_empty_disks_form_no_cluster_without_init(experiment):
    cluster = experiment.cluster
    sell_seats(experiment, 1000, 200)
    replicas = [node for node in cluster.nodes if node.role in ("root", "shard")]
    damage_time = damage_group(cluster, replicas, {}, restarts_all_nodes=True)
    experiment.workload.start_traffic("sale", PROBE_TRAFFIC)
    time.sleep(OBSERVATION_SECONDS)
    experiment.workload.close_connections()
    # A gateway refuses SUBSCRIBE by closing the connection.
    outcomes = {operation.outcome for operation in experiment.history.operations
                if operation.start > damage_time and (
                    operation.kind, operation.protocol, operation.outcome
                ) != ("subscribe", "resp", "lost")}
    assert outcomes - {"not_sent", "abandoned"} == {"unavailable"}
