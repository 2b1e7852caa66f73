"""Selling every seat: edits during the sale, first_seat, partial offers and the unsold seats."""

from datetime import datetime

import pytest
import redis

from api_clients import (EventStream, connect_redis, format_future_time, get_error, list_seats,
                         read_sale)
from local_cluster import wait_until
from test_holds import LONG_HOLD_SECONDS, change_hold, look_up_key, read_counts, wait_for_status
from test_live_feed import LiveFeed


def edit_sale(cluster, sale, **settings):
    return cluster.send_with_retries("PATCH", f"/v1/sales/{sale}", settings)


def export_lines(cluster, sale, *options):
    return cluster.run_command("sale", "export", sale, *options).stdout.splitlines()


def get_hold_seconds(claim):
    return (datetime.fromisoformat(claim["expires_at"])
            - datetime.fromisoformat(claim.get("offered_at") or claim["granted_at"])).seconds


def test_seats_added_after_the_sell_out_are_offered_in_order(shared_cluster):
    cluster = shared_cluster
    sale = cluster.create_sale(2, hold_seconds=LONG_HOLD_SECONDS, waitlist_capacity=3)
    for key in "abcde":
        cluster.claim_seat(sale, key)
    assert get_error(cluster.claim_seat(sale, "late")) == (410, "sold_out")
    refusal = edit_sale(cluster, sale, capacity=6)
    assert refusal.status == 409 and "3 unused positions" in refusal.body["detail"]
    for _ in range(2):
        assert cluster.run_json_command("sale", "edit", sale, "--capacity", 4)["capacity"] == 4
    assert [wait_for_status(cluster, sale, key, "offered")["seats"] for key in "cd"] == [[3], [4]]
    wait_until(lambda: read_sale(cluster, sale)["state"] == "sold_out", "the alarm fires")
    assert read_sale(cluster, sale).items() >= {
        "state": "sold_out", "capacity": 4, "granted": 2, "count": 2, "added": 2,
        "remaining": 0}.items()
    assert read_counts(cluster, sale) == {"held": 2, "offered": 2, "waiting": 1}
    assert [line[:3] for line in export_lines(cluster, sale)[1:]] == ["1,a", "2,b", "3,c", "4,d"]
    assert get_error(cluster.claim_seat(sale, "late")) == (410, "sold_out")
    cluster.run_command("sale", "close", sale)
    assert get_error(edit_sale(cluster, sale, capacity=5)) == (409, "invalid_state")


def test_edited_hold_seconds_apply_to_later_holds_and_offers(cluster):
    sale = cluster.create_sale(2, hold_seconds=600, waitlist_capacity=1)
    claims = {"a": cluster.claim_seat(sale, "a").body}
    with connect_redis(cluster, "admin") as connection:
        assert connection.execute_command("SALE.EDIT", sale, "HOLDSECONDS", 900) == "OK"
        with pytest.raises(redis.ResponseError, match="to or from 0"):
            connection.execute_command("SALE.EDIT", sale, "HOLDSECONDS", 0)
    claims["b"] = cluster.claim_seat(sale, "b").body
    cluster.claim_seat(sale, "c")
    edit_sale(cluster, sale, hold_seconds=1200)
    change_hold(cluster, sale, "a", "release")
    offer = wait_for_status(cluster, sale, "c", "offered")
    assert list(map(get_hold_seconds, (claims["a"], claims["b"], offer))) == [600, 900, 1200]
    cluster.kill_nodes()
    cluster.start_nodes(*cluster.nodes)
    cluster.wait_until_healthy()
    assert cluster.claim_seat(sale, "b").body == claims["b"]
    assert [row["expires_at"] for row in list_seats(cluster, sale)] == [
        claim["expires_at"] for claim in (claims["a"], offer, claims["b"])]


def test_extended_waitlist_gets_the_seats_that_returned_earlier(shared_cluster):
    cluster = shared_cluster
    sale = cluster.create_sale(3, hold_seconds=LONG_HOLD_SECONDS, waitlist_capacity=1)
    for key in "abc":
        cluster.claim_seat(sale, key)
        change_hold(cluster, sale, key, "release")
    assert edit_sale(cluster, sale, waitlist_capacity=3).status == 200
    assert edit_sale(cluster, sale, waitlist_capacity=2).status == 409
    for key in "def":
        cluster.claim_seat(sale, key)
    assert sorted(wait_for_status(cluster, sale, key, "offered")["seats"]
                  for key in "def") == [[1], [2], [3]]
    assert edit_sale(cluster, sale, waitlist_capacity=4).status == 409


def test_hold_seconds_need_an_explicit_waitlist_capacity(shared_cluster):
    cluster = shared_cluster
    for settings in ({}, {"waitlist_capacity": None}):
        response = cluster.send_request("PUT", "/v1/sales/stranded",
                                        {"capacity": 1, "hold_seconds": 5, **settings})
        assert response.status == 400 and "waitlist_capacity" in response.body["detail"]
    with connect_redis(cluster, "admin") as connection:
        with pytest.raises(redis.ResponseError, match="waitlist_capacity"):
            connection.execute_command("SALE.CREATE", "stranded", 1, "HOLDSECONDS", 5)
    sale = cluster.create_sale(1, opens_at=format_future_time(3600))
    assert edit_sale(cluster, sale, hold_seconds=5).body["field"] == "waitlist_capacity"
    assert edit_sale(cluster, sale, hold_seconds=5, waitlist_capacity=0).status == 200


@pytest.mark.parametrize("field", ["hold_seconds", "waitlist_capacity"])
def test_hold_options_are_decimal_integers(shared_cluster, field):
    sale = shared_cluster.create_sale(1, hold_seconds=5, waitlist_capacity=5)
    command = "sale", "edit", sale, "--" + field.replace("_", "-")
    assert shared_cluster.run_json_command(*command, "010")[field] == 10
    result = shared_cluster.run_command(*command, "10m", check=False)
    assert result.returncode == 2
    assert "expected a decimal integer, got '10m'" in result.stderr


def test_first_seat_continues_the_numbering(shared_cluster):
    cluster, sale = shared_cluster, "general"
    cluster.run_command("sale", "create", sale, "--capacity", 5, "--first-seat", 501)
    assert cluster.claim_seat(sale, "a").body["seat"] == 501
    with connect_redis(cluster, "admin") as connection:
        assert connection.execute_command("SALE.CREATE", sale, 5, "FIRSTSEAT", 501) == "OK"
        assert sorted(connection.execute_command("SALE.MCLAIM", sale, "b", "c")) == [502, 503]
        connection.execute_command("SALE.VOID", sale, "a")
        assert connection.execute_command("SALE.UNSOLD", sale, 0) == [0, [501, 504, 505]]
    assert read_sale(cluster, sale).items() >= {"first_seat": 501, "remaining": 2}.items()
    assert sorted(cluster.export_seats(sale).values()) == [501, 502, 503]
    assert export_lines(cluster, sale, "--status", "unsold") == ["seat", "501", "504", "505"]
    assert edit_sale(cluster, sale, first_seat=1).body["field"] == "first_seat"
    assert edit_sale(cluster, sale, capacity=2_000_000_000).status == 409
    assert cluster.send_request("PUT", "/v1/sales/overflow",
                                {"capacity": 2, "first_seat": 2_000_000_000}).status == 400


def test_partial_offer_lapses_and_its_seats_move_on(shared_cluster):
    cluster = shared_cluster
    sale = cluster.create_sale(3, max_quantity=4, hold_seconds=2, waitlist_capacity=9)
    cluster.claim_seat(sale, "holder", body={"quantity": 3})
    cluster.claim_seat(sale, "four", body={"quantity": 4})
    cluster.claim_seat(sale, "pair", body={"quantity": 2})
    change_hold(cluster, sale, "holder", "release")
    offer = wait_for_status(cluster, sale, "pair", "offered")
    change_hold(cluster, sale, "pair", "confirm", expires_at=offer["expires_at"])
    assert offer["seats"] == [1, 2]
    assert look_up_key(cluster, sale, "four").body.items() >= {
        "status": "expired", "quantity": 3, "seats": [1, 2, 3]}.items()
    cluster.run_command("sale", "close", sale)
    assert export_lines(cluster, sale, "--status", "unsold", "--json") == ['{"seat":3}']


def test_pause_after_the_sell_out_sends_events(shared_cluster):
    cluster = shared_cluster
    sale = cluster.create_sale(1, hold_seconds=LONG_HOLD_SECONDS, waitlist_capacity=0)
    events = EventStream(cluster, cluster.get_address("gateway-2"), sale)
    feed = LiveFeed(cluster, sale)
    cluster.claim_seat(sale, "a")
    assert events.read_event() == "sold_out"
    cluster.run_command("sale", "pause", sale)
    assert (events.read_event(), events.data["state"]) == ("holds_paused", "sold_out")
    assert LiveFeed(cluster, sale).events == ["sold_out", "holds_paused", "synchronized"]
    cluster.run_command("sale", "resume", sale)
    assert events.read_event() == "holds_resumed"
    feed.read_until(lambda: feed.events[-2:] == ["holds_paused", "holds_resumed"])
