"""GET /v1/changes against a real cluster."""

import json
import re
from concurrent.futures import ThreadPoolExecutor
from concurrent.futures import wait as wait_for_futures
from pathlib import Path
from typing import Any
from urllib.parse import urlencode

import pytest

from api_clients import get_error
from data_fixture import confirm_key, list_replicas, send_admin_request, wait_for_status
from local_cluster import Cluster
from test_data_fixture import start_fixture

Change = dict[str, Any]


def read_page(cluster: Cluster, node_id: str = "gateway-0", **parameters: object) -> dict[str, Any]:
    response = cluster.send_with_retries("GET", f"/v1/changes?{urlencode(parameters)}",
                                         node_id=node_id, token="auditor")
    assert response.status == 200, response.body
    return response.body


def read_changes(cluster: Cluster, after: str, **parameters: object) -> tuple[list[Change], str]:
    """Reads each page through another gateway. Returns the changes and the last cursor."""
    changes: list[Change] = []
    gateway_ids = cluster.list_nodes("gateway")
    while True:
        gateway_ids.append(gateway_ids.pop(0))
        page = read_page(cluster, gateway_ids[0], after=after, **parameters)
        changes += page["changes"]
        after = page["next_after"]
        if not page["has_more"]:
            return changes, after


def take_latest_cursor(cluster: Cluster) -> str:
    return read_page(cluster, after="latest")["next_after"]


def list_types(changes: list[Change], key: str) -> list[tuple[str, list[int]]]:
    return [(change["type"], change["seats"]) for change in changes if change["key"] == key]


@pytest.mark.parametrize("limit", [1, 1000])
def test_feed_has_each_type_in_order_per_key_and_seat(shared_cluster: Cluster, limit: int) -> None:
    cluster = shared_cluster
    cursor = take_latest_cursor(cluster)
    sale = cluster.create_sale(3, max_quantity=2, hold_seconds=3600, waitlist_capacity=10)
    grant = cluster.claim_seat(sale, 'a"b', body={"quantity": 2}).body
    for key, quantity in ("released", 1), ("left", 1), ("entry", 2):
        cluster.claim_seat(sale, key, body={"quantity": quantity})
    confirm_key(cluster, sale, "a%22b")
    for path in "left/release", "released/release", "released/void", "a%22b/void", "unknown/void":
        send_admin_request(cluster, "POST", f"/{sale}/claims/{path}")
    wait_for_status(cluster, sale, "entry", "offered")
    offer = confirm_key(cluster, sale, "entry")

    changes, cursor = read_changes(cluster, cursor, limit=limit, prefix=sale)
    assert {"sale": sale, "key": 'a"b', "type": "granted", "seats": [1, 2],
            "time": grant["granted_at"], "expires_at": grant["expires_at"]} in changes
    assert {"sale": sale, "key": "entry", "type": "offered", "seats": [3, 1], "position": 2,
            "quantity": 2, "time": offer["offered_at"],
            "expires_at": offer["expires_at"]} in changes
    assert list_types(changes, 'a"b') == [
        ("granted", [1, 2]), ("confirmed", [1, 2]), ("voided", [1, 2])]
    assert list_types(changes, "released") == [("granted", [3]), ("released", [3]), ("voided", [3])]
    assert list_types(changes, "left") == [("waitlisted", []), ("released", [])]
    assert list_types(changes, "entry") == [
        ("waitlisted", []), ("offered", [3, 1]), ("confirmed", [3, 1])]
    assert len(changes) == 11
    order = [(change["key"], change["type"]) for change in changes]
    assert max(order.index(("released", "released")), order.index(('a"b', "voided"))) < order.index(
        ("entry", "offered"))
    assert all(change["time"] >= grant["granted_at"] for change in changes)
    assert read_changes(cluster, cursor, prefix=sale)[0] == []


def test_deletion_replaces_the_unread_changes_of_its_sale(shared_cluster: Cluster) -> None:
    cluster = shared_cluster
    cursor = take_latest_cursor(cluster)
    kept_sale, deleted_sale = cluster.create_sale(100), cluster.create_sale(100)
    for sale in deleted_sale, kept_sale:
        cluster.claim_seats(sale, [f"order-{index}" for index in range(20)])
    send_admin_request(cluster, "POST", f"/{deleted_sale}/close")
    send_admin_request(cluster, "DELETE", f"/{deleted_sale}")
    changes, _ = read_changes(cluster, cursor, prefix=deleted_sale)
    assert [(change["key"], change["type"], change["seats"]) for change in changes] == [
        (None, "deleted", [])]
    changes, _ = read_changes(cluster, cursor, prefix=kept_sale, limit=7)
    assert sorted(change["seats"] for change in changes) == [[seat] for seat in range(1, 21)]
    assert {change["expires_at"] for change in changes} == {None}


def test_wait_ends_with_a_change_of_the_prefix(shared_cluster: Cluster) -> None:
    cluster = shared_cluster
    sale, other_sale = cluster.create_sale(10), cluster.create_sale(10)
    cursor = take_latest_cursor(cluster)
    assert read_page(cluster, after=cursor, prefix=sale, wait_ms=50)["changes"] == []
    with ThreadPoolExecutor(1) as executor:
        page = executor.submit(read_page, cluster, after=cursor, prefix=sale, wait_ms=30_000)
        cluster.claim_seat(other_sale, "other")
        # The wait outlasts the 2 s of any other request.
        assert not wait_for_futures([page], timeout=2.2).done
        cluster.claim_seat(sale, "order")
        assert list_types(page.result()["changes"], "order") == [("granted", [1])]


def test_invalid_requests_get_clear_errors(shared_cluster: Cluster) -> None:
    cursor = take_latest_cursor(shared_cluster)
    assert re.fullmatch("[A-Za-z0-9_-]+", cursor)
    changed_cursor = cursor[:40] + ("1" if cursor[40] == "0" else "0") + cursor[41:]
    for query in ("after=", "after=oldest", f"after={cursor[:-2]}", f"after={cursor}00",
                  f"after={changed_cursor}", "limit=0", "limit=100001", "wait_ms=30001",
                  "wait_ms=-1", "prefix=a%20b", "cursor=1"):
        response = shared_cluster.send_request("GET", f"/v1/changes?{query}")
        assert get_error(response) == (400, "invalid_request"), query
        assert query.split("=")[0] in response.body["detail"]
    for token, status in (None, 401), ("client", 403), ("monitor", 403):
        assert shared_cluster.send_request("GET", "/v1/changes", token=token).status == status


def test_cursor_survives_restarts_and_is_refused_by_another_cluster(
        cluster: Cluster, shared_cluster: Cluster) -> None:
    cursor = take_latest_cursor(cluster)
    sale = cluster.create_sale(100)
    keys = [f"order-{index}" for index in range(40)]
    cluster.claim_seats(sale, keys[:20])
    page = read_page(cluster, after=cursor, limit=7)
    cluster.kill_nodes(*list_replicas(cluster))
    cluster.start_nodes(*list_replicas(cluster))
    cluster.claim_seats(sale, keys[20:])
    changes, cursor = read_changes(cluster, page["next_after"])
    assert sorted(change["key"] for change in page["changes"] + changes) == sorted(keys)
    response = shared_cluster.send_with_retries("GET", f"/v1/changes?after={cursor}")
    assert get_error(response) == (410, "cursor_expired")


def test_feed_starts_at_the_upgrade_from_format_6(plan_cluster: Any) -> None:
    cluster = plan_cluster()
    start_fixture(cluster, "0.6.0-format-6")
    page = read_page(cluster)
    assert page["changes"] == []
    for sale in "snapshot-holds", "log-holds":
        confirm_key(cluster, sale, "held")
    changes, _ = read_changes(cluster, page["next_after"])
    assert list_types(changes, "held") == [("confirmed", [1])] * 2


def test_load_generator_compares_the_feed_with_the_export(shared_cluster: Cluster,
                                                          tmp_path: Path) -> None:
    scenario_path, report_path = tmp_path / "scenario.toml", tmp_path / "report.json"
    scenario_path.write_text("""
        sales = {capacity = 500, max_quantity = 3, hold_seconds = 1, waitlist_capacity = 1000}
        checkout = {max_delay_ms = 100}
        generator = {consume_changes = true}
        phase = [{seconds = 0.5, rate = 2000}]
    """)
    shared_cluster.run_command("load", scenario_path, "--check", "--json", report_path, check=False)
    report = json.loads(report_path.read_text())
    assert report["check"]["violation_count"] == 0, report["check"]["examples"]
    assert report["changes"]["change_count"] > 0
