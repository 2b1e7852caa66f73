"""This version must open the data directories and the cluster.toml that each release wrote."""

import socket
import ssl
import struct
import tomllib

import pytest

from api_clients import get_error, read_sale, receive_until_closed
from data_fixture import (confirm_key, load_fixture, look_up_key, read_cluster_id, read_feed,
                          read_incarnation, read_state, remove_pacing_key, retry_claim,
                          send_admin_request, send_tour_request, wait_for_status)
from local_cluster import REPOSITORY, TIMEOUT_SECONDS, generate_loopback_address, wait_until

FIXTURE_DIRECTORY = REPOSITORY / "tests" / "fixtures"


def load_configuration(cluster, path):
    """Gives the cluster this cluster.toml, with a loopback address in place of each host."""
    text = remove_pacing_key(path.read_text())
    for host in {node["host"] for node in tomllib.loads(text)["node"]}:
        text = text.replace(host, generate_loopback_address())
    cluster.config_path.write_text(text)
    cluster.nodes = {node["id"]: node for node in tomllib.loads(text)["node"]}
    cluster.run_command("secrets", "rotate-certificates")


def add_fields_missing_in_0_2_0(sale):
    sale["settings"]["first_seat"] = sale.get("counter", {})["first_seat"] = 1
    if "hold_seconds" in sale["settings"]:
        sale["settings"]["paused_at"] = sale["counter"]["paused_at"] = None
        sale["counter"]["added"] = 0
        for row in sale["seats"]:
            row["expires_at"] = sale["lookups"][row["key"]]["expires_at"]


def start_fixture(cluster, name):
    """Starts the cluster on data-NAME.tar.xz, and returns the archive's expected.json."""
    load_configuration(cluster, FIXTURE_DIRECTORY / f"cluster-{name.split('-')[0]}.toml")
    expected = load_fixture(cluster, FIXTURE_DIRECTORY / f"data-{name}.tar.xz")
    if name < "0.3.0":
        for sale in expected["sales"].values():
            add_fields_missing_in_0_2_0(sale)
    shard_count = len({node["shard"] for node in cluster.nodes.values() if "shard" in node})
    documents = [sale[part] for sale in expected["sales"].values()
                 for part in ("settings", "counter") if part in sale]
    for document in *documents, *expected.get("tours", []):
        document.setdefault("shard_count", shard_count)
    cluster.start_nodes(*cluster.nodes)
    cluster.wait_until_ready(*cluster.nodes)
    return expected


def add_fields_missing_in_0_1_0(sale):
    sale["settings"]["closes_at"] = None
    voided_rows = [row for row in sale["seats"] if row["voided"]]
    for row in voided_rows:
        row["voided_at"] = None
    if "counter" in sale:
        sale["counter"] = sale["settings"] | sale["counter"] | {"voided": len(voided_rows)}


@pytest.mark.parametrize("name", ["0.1.0", "0.1.0-failed-sales", "0.2.0", "0.3.0", "0.4.0",
                                  "0.5.0", "0.6.0-unreleased", "0.6.0-format-6", "0.6.0-format-7"])
def test_data_directories_of_a_release_keep_every_seat(plan_cluster, name):
    cluster = plan_cluster()
    expected = start_fixture(cluster, name)
    if name.startswith("0.1.0"):
        for sale in expected["sales"].values():
            add_fields_missing_in_0_1_0(sale)
    assert read_state(cluster) == expected["sales"]
    for claim in expected["claims"]:
        assert retry_claim(cluster, claim) == claim

    for phase in "snapshot", "log":
        sale = f"{phase}-open"
        seats = expected["sales"][sale]["seats"]
        gap_seats = [row["seat"] for row in seats if row["delivery"] == "gap"]
        assert [cluster.claim_seat(sale, "gap").body["seat"]] == gap_seats
        assert cluster.claim_seat(sale, "new").body["seat"] == len(seats) + 1
        assert read_sale(cluster, sale)["gaps"] == 0
        response = cluster.send_with_retries("PUT", f"/v1/sales/{phase}-deleted", {"capacity": 1})
        assert get_error(response) == (409, "sale_exists")

    for sale in expected["sales"].values():
        if sale["settings"]["state"] == "failed":
            send_admin_request(cluster, "DELETE", f"/{sale['settings']['sale']}")
    cluster.wait_until_healthy()


@pytest.mark.parametrize("name", ["0.2.0", "0.3.0", "0.4.0", "0.5.0", "0.6.0-unreleased"])
def test_holds_and_incarnations_of_a_release_continue(plan_cluster, name):
    cluster = plan_cluster()
    expected = start_fixture(cluster, name)
    for node_id, number in expected["incarnations"].items():
        assert read_incarnation(cluster, node_id) > number
    for sale in "snapshot-holds", "log-holds":
        assert confirm_key(cluster, sale, "offered")["status"] == "confirmed"
        send_admin_request(cluster, "POST", f"/{sale}/claims/held/release")
        wait_for_status(cluster, sale, "waiting", "offered")
        # The entry has kept the seat of the key "voided".
        assert look_up_key(cluster, sale, "waiting")["seats"] == [5, 1]
        assert cluster.claim_seat(sale, "new").body["position"] == 6


def test_pause_of_0_2_0_outlasts_the_close(plan_cluster):
    cluster = plan_cluster()
    start_fixture(cluster, "0.2.0-paused-holds")
    assert read_sale(cluster, "gala")["paused_at"] is not None
    send_admin_request(cluster, "POST", "/gala/close")
    sale = read_sale(cluster, "gala")
    assert sale["state"] == "closed" and sale["paused_at"] is not None
    send_admin_request(cluster, "POST", "/gala/resume")
    assert read_sale(cluster, "gala")["paused_at"] is None
    assert confirm_key(cluster, "gala", "order")["status"] == "confirmed"


@pytest.mark.parametrize("name", ["0.3.0", "0.4.0", "0.5.0", "0.6.0-unreleased"])
def test_edited_holds_and_added_seats_of_a_release_continue(plan_cluster, name):
    cluster = plan_cluster()
    start_fixture(cluster, name)
    for sale in "snapshot-added", "log-added":
        assert get_error(cluster.claim_seat(sale, "new")) == (409, "not_open")
        send_admin_request(cluster, "POST", f"/{sale}/resume")
        assert cluster.claim_seat(sale, "new").body["position"] == 4
        send_admin_request(cluster, "PATCH", f"/{sale}", {"capacity": 5})
        wait_for_status(cluster, sale, "waiting", "offered")
        assert confirm_key(cluster, sale, "waiting")["seats"] == [1005]


def test_change_feed_of_a_release_continues(plan_cluster):
    cluster = plan_cluster()
    expected = start_fixture(cluster, "0.6.0-format-7")
    assert read_feed(cluster)[0] == expected["changes"]
    confirm_key(cluster, "snapshot-holds", "held")
    assert [(change["key"], change["type"])
            for change in read_feed(cluster, expected["cursor"])[0]] == [("held", "confirmed")]


@pytest.mark.parametrize("name", ["0.6.0-format-6"])
def test_customer_limits_of_a_release_continue(plan_cluster, name):
    cluster = plan_cluster()
    expected = start_fixture(cluster, name)
    assert send_tour_request(cluster, "GET", "")["tours"] == expected["tours"]
    for tour in "snapshot-tour", "log-tour":
        large_sale, small_sale = f"{tour}-large", f"{tour}-small"
        assert get_error(cluster.claim_seat(large_sale, "{full}new")) == (409, "customer_limit")
        send_admin_request(cluster, "POST", f"/{small_sale}/claims/{{full}}held/release")
        wait_for_status(cluster, small_sale, "{waiting}entry", "offered")
        assert cluster.claim_seat(large_sale, "{full}new", body={"quantity": 2}).status == 200


def test_peer_with_wire_version_1_is_refused_with_the_cause(plan_cluster):
    cluster = plan_cluster()
    cluster.start_nodes("combiner-0")
    log_path = cluster.get_log_path("combiner-0")
    wait_until(lambda: "serves HTTP" in log_path.read_text(), "the combiner listens")
    context = ssl.create_default_context(cafile=cluster.secrets_directory / "ca.crt")
    context.load_cert_chain(cluster.secrets_directory / "gateway-0.crt",
                            cluster.secrets_directory / "gateway-0.key")
    # The hello of 0.1.0: the wire version and two strings, each after its length.
    hello = struct.pack("<I", 1) + b"".join(
        bytes([len(text)]) + text.encode() for text in (read_cluster_id(cluster), "gateway-0"))
    address = cluster.get_address("combiner-0", "peer_port")
    with context.wrap_socket(socket.create_connection(address, TIMEOUT_SECONDS),
                             server_hostname=address[0]) as connection:
        connection.sendall(struct.pack("<I", len(hello)) + hello)
        # 0.1.0 reads the version in this reply, and logs the mismatch too.
        assert struct.unpack_from("<I", receive_until_closed(connection), 4) == (7,)
    wait_until(lambda: "wire version is 1, expected 7; every node must run the same release"
               in log_path.read_text(), "the combiner logs the cause")
