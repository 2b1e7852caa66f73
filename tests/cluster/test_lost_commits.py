"""Groups whose disks are all restored from a copy."""

import shutil
import signal
import time

import pytest

from api_clients import (connect_socket, encode_http_claim, format_future_time, list_seats,
                         read_http_response, read_sale, read_status)
from local_cluster import wait_until

HOLDS = {"hold_seconds": 3600, "waitlist_capacity": 5}
CHANGE_REPORT_TIMEOUT = 0.35


def expect_failure(reason, is_strict=True):
    return pytest.mark.xfail(reason=reason, raises=AssertionError, strict=is_strict)


@pytest.fixture
def cluster(plan_cluster):
    new_cluster = plan_cluster("--combiners", 0, gateways=2, shards=1)
    new_cluster.start_cluster()
    return new_cluster


def copy_disks(cluster, role):
    node_ids = cluster.list_nodes(role)
    cluster.kill_nodes(*node_ids)
    for directory in map(cluster.get_data_directory, node_ids):
        shutil.copytree(directory, directory.with_suffix(".copy"))
    cluster.start_nodes(*node_ids)
    cluster.wait_until_healthy()


def restore_disks(cluster, role, restarted_nodes):
    cluster.kill_nodes(*restarted_nodes)
    for directory in map(cluster.get_data_directory, cluster.list_nodes(role)):
        shutil.rmtree(directory)
        directory.with_suffix(".copy").rename(directory)
    cluster.start_nodes(*restarted_nodes)
    wait_until(lambda: cluster.run_command("sale", "list", check=False).returncode == 0,
               "the root answers")


def wait_for_data_loss(cluster, sale):
    wait_until(lambda: cluster.send_request("GET", f"/v1/sales/{sale}").status == 500,
               f"{sale} is stopped")


def send_key_request(cluster, sale, key, action, body=None):
    response = cluster.send_with_retries("POST", f"/v1/sales/{sale}/claims/{key}/{action}", body)
    assert response.status == 200, response.body


def look_up_key(cluster, sale, key):
    return cluster.send_with_retries("GET", f"/v1/sales/{sale}/claims/{key}").body


def test_export_has_the_seats_beyond_a_capacity_that_the_root_has_lost(cluster):
    sale = cluster.create_sale(2)
    copy_disks(cluster, "root")
    cluster.run_command("sale", "edit", sale, "--capacity", 10)
    seats = cluster.claim_seats(sale, list("abcde"))
    read_sale(cluster, sale)
    restore_disks(cluster, "root", list(cluster.nodes))
    wait_for_data_loss(cluster, sale)
    assert {row["key"]: row["seat"] for row in list_seats(cluster, sale, "limit=2")} == seats
    # An empty page would invite the resale of these seats.
    response = cluster.send_with_retries("GET", f"/v1/sales/{sale}/seats?status=confirmed")
    assert (response.status, response.body.get("code")) == (409, "no_holds")


def test_export_has_the_holds_of_a_sale_whose_edit_the_root_has_lost(cluster):
    sale = cluster.create_sale(1, opens_at=format_future_time(3600))
    copy_disks(cluster, "root")
    assert cluster.send_with_retries("PATCH", f"/v1/sales/{sale}", HOLDS).status == 200
    cluster.run_command("sale", "open", sale)
    for key in "holder", "next":
        cluster.claim_seat(sale, key)
    read_sale(cluster, sale)
    restore_disks(cluster, "root", list(cluster.nodes))
    wait_for_data_loss(cluster, sale)
    assert [row["key"] for row in list_seats(cluster, sale, "status=held")] == ["holder"]
    page = cluster.send_with_retries("GET", f"/v1/sales/{sale}/waitlist").body
    assert [row["key"] for row in page["positions"]] == ["next"]


def test_sale_that_the_root_has_lost_gets_data_loss(cluster):
    copy_disks(cluster, "root")
    sale = cluster.create_sale(10)
    cluster.claim_seat(sale, "early")
    restore_disks(cluster, "root", cluster.list_nodes("root"))
    wait_for_data_loss(cluster, sale)
    wait_until(lambda: cluster.send_request("POST", f"/v1/sales/{sale}/claims",
                                            headers={"Idempotency-Key": "late"}).status == 500,
               "a claim gets data_loss", timeout=5)
    assert [entry["state"] for entry in cluster.run_json_command("sale", "list")["sales"]] == [
        "failed"]
    assert cluster.send_request("POST", f"/v1/sales/{sale}/close").body["code"] == "data_loss"
    assert [row["key"] for row in list_seats(cluster, sale)] == ["early"]


def test_seat_is_shown_only_once_its_shard_has_logged_it(cluster):
    sale = cluster.create_sale(10)
    read_sale(cluster, sale)
    followers = [node_id for node_id in cluster.list_nodes("shard")
                 if read_status(cluster, node_id)["raft_state"] != "leader"]
    with connect_socket(cluster) as connection, connection.makefile("rb") as file:
        with cluster.pause_nodes(*cluster.list_nodes("root")):
            connection.sendall(encode_http_claim(cluster, sale, "a"))
            wait_until(lambda: read_status(cluster, followers[0])["stored_key_count"] == 1,
                       "the key is committed")
            cluster.send_signal(signal.SIGSTOP, *followers)
        assert read_http_response(file)[0] == 503


@pytest.mark.parametrize("action, outcome", [("confirm", "confirmed"), ("void", "voided")])
def test_shard_that_loses_a_confirmation_or_void_stops_the_sale(cluster, action, outcome):
    sale = cluster.create_sale(10, **(HOLDS if action == "confirm" else {}))
    claim = cluster.claim_seat(sale, "a").body
    read_sale(cluster, sale)
    copy_disks(cluster, "shard")
    start_time = time.monotonic()
    send_key_request(cluster, sale, "a", action,
                     {"expires_at": claim["expires_at"]} if action == "confirm" else None)
    if time.monotonic() - start_time >= CHANGE_REPORT_TIMEOUT:
        # The reply may not have waited for the root. A later block follows the shard's report.
        cluster.claim_seat(cluster.create_sale(1), "b")
    restore_disks(cluster, "shard", list(cluster.nodes))
    reply = look_up_key(cluster, sale, "a")
    assert (reply.get("code") or reply.get("status")) in (outcome, "data_loss")


@expect_failure("only the shard's disks have a confirmation that it accepted without the root")
def test_shard_that_loses_a_confirmation_of_a_root_outage_stops_the_sale(cluster):
    sale = cluster.create_sale(10, **HOLDS)
    claim = cluster.claim_seat(sale, "a").body
    read_sale(cluster, sale)
    copy_disks(cluster, "shard")
    assert look_up_key(cluster, sale, "a")["status"] == "held"
    cluster.send_signal(signal.SIGSTOP, *cluster.list_nodes("root"))
    send_key_request(cluster, sale, "a", "confirm", {"expires_at": claim["expires_at"]})
    restore_disks(cluster, "shard", list(cluster.nodes))
    reply = look_up_key(cluster, sale, "a")
    assert (reply.get("code") or reply.get("status")) in ("confirmed", "data_loss")


def test_export_after_a_loss_shows_no_former_holder_as_current(cluster):
    sale = cluster.create_sale(1, **HOLDS)
    for key in "holder", "next":
        cluster.claim_seat(sale, key)
    read_sale(cluster, sale)
    copy_disks(cluster, "shard")
    send_key_request(cluster, sale, "holder", "release")
    wait_until(lambda: look_up_key(cluster, sale, "next")["status"] == "offered", "the offer")
    restore_disks(cluster, "shard", list(cluster.nodes))
    wait_for_data_loss(cluster, sale)
    assert [(row["key"], row["status"]) for row in list_seats(cluster, sale)] == [
        ("holder", "unverified_held")]
