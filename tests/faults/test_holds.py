"""Holds and the waitlist while nodes fail. `tallytree load --check` verifies every reply."""

from datetime import datetime

import pytest

from harness import disks
from harness.cluster import wait_until
from harness.faults import FAULTS
from harness.load import run_load

# Sells out after 1 s and fills the waitlist after 2 s. Half of the holders give their seats up.
SCENARIO = """
[sales]
capacity = 4000
max_quantity = 3
hold_seconds = 1
waitlist_capacity = 4000
first_seat = 5001
[checkout]
release_fraction = 0.3
expiry_fraction = 0.2
max_delay_ms = 1100
[traffic]
double_click_fraction = 0.05
read_fraction = 0.02
[[phase]]
seconds = 5
rate = 2000
"""


@pytest.mark.parametrize("name, target", [
    ("kill", "shard_leader"), ("kill", "root_leader"), ("pause", "shard_leader"),
    ("partition", "root_leader"), ("empty_disk", "shard_leader"), ("kill", "combiner")])
def test_returned_seats_reach_the_waitlist(experiment, name, target):
    cluster = experiment.cluster
    with run_load(cluster, SCENARIO) as load:
        load.sleep_until(1.5)
        fault = FAULTS[name][0](cluster, cluster.find_target(target), experiment.generator)
        fault.inject_fault()
        load.sleep_until(3)
        fault.repair_fault()
    cluster.assert_nodes_running()
    assert load.report["check"]["offer_count"] > 500


def collect_hold_seconds(rows):
    return {(datetime.fromisoformat(row["expires_at"])
             - datetime.fromisoformat(row["granted_at"])).total_seconds() for row in rows}


def test_added_seats_and_longer_holds_survive_a_failover(experiment):
    cluster, deployment = experiment.cluster, experiment.deployment
    with run_load(cluster, SCENARIO) as load:
        load.sleep_until(1.5)
        path = "/v1/sales/" + deployment.call_api("GET", "/v1/sales")["sales"][0]["sale"]
        wait_until(lambda: deployment.call_api("GET", path)["state"] == "sold_out", "the sell-out")
        deployment.call_api("PATCH", path, {"capacity": 4200, "hold_seconds": 2})
        fault = FAULTS["kill"][0](cluster, cluster.find_target("shard_leader"),
                                  experiment.generator)
        fault.inject_fault()
        load.sleep_until(3)
        fault.repair_fault()
    rows = deployment.call_api("GET", f"{path}/seats?after=9000")["seats"]
    assert {row["seat"] for row in rows} == set(range(9001, 9201))
    assert collect_hold_seconds(rows) == {2}
    rows = deployment.call_api("GET", f"{path}/seats")["seats"]
    assert collect_hold_seconds(row for row in rows if row["position"] is None) == {1}


def call_key_api(experiment, method, path, body=None):
    return experiment.deployment.call_api(method, f"/v1/sales/sale/claims/{path}", body)


def start_waitlist(experiment):
    """Gives the only seat to the key holder, and positions to the keys first and second."""
    deployment = experiment.deployment
    deployment.call_api("PUT", "/v1/sales/sale",
                        {"capacity": 1, "hold_seconds": 3600, "waitlist_capacity": 2})
    for key in ("holder", "first", "second"):
        deployment.call_api("POST", "/v1/sales/sale/claims", headers={"Idempotency-Key": key})
    # A read waits until the shards have logged their blocks.
    assert deployment.call_api("GET", "/v1/sales/sale")["waiting"] == 2


def transfer_seat(experiment):
    call_key_api(experiment, "POST", "holder/release")
    wait_until(lambda: call_key_api(experiment, "GET", "first")["status"] == "offered",
               "the seat is offered")
    return call_key_api(experiment, "GET", "first")


def restart_cluster(cluster):
    for node in cluster.nodes:
        cluster.start_node(node)
    cluster.wait_until_ready()


def test_offer_survives_a_restart_of_every_node(experiment):
    start_waitlist(experiment)
    offer = transfer_seat(experiment)
    experiment.cluster.kill_nodes(experiment.cluster.nodes)
    restart_cluster(experiment.cluster)
    assert call_key_api(experiment, "GET", "first") == offer
    call_key_api(experiment, "POST", "first/release")
    wait_until(lambda: call_key_api(experiment, "GET", "second")["seats"] == [1],
               "the seat is offered again")


@pytest.mark.parametrize("action, status", [("confirm", "confirmed"), ("release", "released")])
def test_confirmation_and_release_need_no_root(experiment, action, status):
    cluster, roots = experiment.cluster, experiment.deployment.get_nodes("root")
    start_waitlist(experiment)
    hold = call_key_api(experiment, "GET", "holder")
    cluster.kill_nodes(roots)
    body = {"expires_at": hold["expires_at"]} if action == "confirm" else None
    assert call_key_api(experiment, "POST", f"holder/{action}", body)["status"] == status
    for node in roots:
        cluster.start_node(node)
    count_name = "confirmed" if action == "confirm" else "offered"
    wait_until(lambda: experiment.deployment.call_api("GET", "/v1/sales/sale")[count_name] == 1,
               f"the seat is {count_name}")
    assert call_key_api(experiment, "GET", "holder")["status"] == status


@pytest.mark.parametrize("role", ["root", "shard"])
def test_rollback_of_a_transfer_stops_the_sale(experiment, role):
    """Every process restarts, and no key or block follows the backup: only the streams differ."""
    cluster = experiment.cluster
    start_waitlist(experiment)
    directories = [cluster.get_data_directory(node) for node in cluster.nodes if node.role == role]
    cluster.kill_nodes(cluster.nodes)
    for directory in directories:
        disks.copy_directory(directory, directory.with_suffix(".backup"))
    restart_cluster(cluster)
    transfer_seat(experiment)
    states = {key: call_key_api(experiment, "GET", key) for key in ("holder", "first", "second")}
    cluster.kill_nodes(cluster.nodes)
    for directory in directories:
        disks.copy_directory(directory.with_suffix(".backup"), directory)
    restart_cluster(cluster)

    def has_stopped(gateway, key):
        status, reply = experiment.deployment.send_request(
            gateway, "GET", f"/v1/sales/sale/claims/{key}")
        # Until the root has committed the failure, a shard that lost nothing can still answer.
        assert reply == states[key] or reply.get("code") in ("unavailable", "data_loss"), reply
        return status == 500
    for gateway in experiment.deployment.gateways:
        wait_until(lambda: all([has_stopped(gateway, key) for key in states]),
                   f"{gateway.id} reports data_loss for every key")
    status, reply = experiment.deployment.send_request(
        experiment.deployment.gateways[0], "POST", "/v1/sales/sale/claims/first/release")
    assert (status, reply.get("code")) == (500, "data_loss")
    rows = experiment.deployment.call_api("GET", "/v1/sales/sale/seats")["seats"]
    live_keys = [row["key"] for row in rows if row["status"] != "released"]
    # The rows are those that the shards' disks hold.
    assert live_keys == (["first"] if role == "root" else ["holder"]), rows
    assert not any(row["status"] in ("held", "offered", "confirmed") for row in rows), rows
