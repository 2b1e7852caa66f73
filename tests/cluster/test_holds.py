"""Holds and the waitlist over HTTP, RESP and the command line, on a real cluster."""

import csv
import json
from datetime import datetime, timedelta, timezone

import pytest
import redis

from api_clients import (EventStream, connect_redis, format_future_time, get_error, list_seats,
                         read_sale)
from local_cluster import wait_until

LONG_HOLD_SECONDS = 3600


def look_up_key(cluster, sale, key):
    return cluster.send_with_retries("GET", f"/v1/sales/{sale}/claims/{key}", token="client",
                                     node_id="gateway-1")


def change_hold(cluster, sale, key, action, **body):
    return cluster.send_with_retries("POST", f"/v1/sales/{sale}/claims/{key}/{action}",
                                     body or None, token="admin" if action == "void" else "client")


def wait_for_status(cluster, sale, key, status):
    def find_claim():
        claim = look_up_key(cluster, sale, key).body
        return claim if claim["status"] == status else None
    return wait_until(find_claim, f"{key} is {status}")


def read_counts(cluster, sale):
    """Returns the counts of a sale with holds that are not 0."""
    reading = read_sale(cluster, sale)
    assert reading["granted"] + reading["added"] == sum(
        reading[name] for name in ("held", "confirmed", "offered", "returned"))
    names = ("held", "confirmed", "offered", "returned", "waiting", "released", "expired")
    return {name: reading[name] for name in names if reading[name]}


def list_holders(cluster, sale, query="limit=1000"):
    return [(row["seat"], row["key"], row["status"]) for row in list_seats(cluster, sale, query)]


def test_released_seats_reach_the_waitlist_in_order(shared_cluster):
    cluster = shared_cluster
    sale = cluster.create_sale(3, max_quantity=2, hold_seconds=LONG_HOLD_SECONDS,
                               waitlist_capacity=3)
    events = EventStream(cluster, cluster.get_address("gateway-2"), sale)
    holds = {key: cluster.claim_seat(sale, key).body for key in "abc"}
    assert (datetime.fromisoformat(holds["a"]["expires_at"])
            - datetime.fromisoformat(holds["a"]["granted_at"])).seconds == LONG_HOLD_SECONDS
    assert events.read_event() == "sold_out"
    pair = cluster.claim_seat(sale, "pair", body={"quantity": 2})
    assert (pair.status, pair.body["position"], pair.body["quantity"]) == (202, 1, 2)
    assert cluster.claim_seat(sale, "pair", "gateway-1", {"quantity": 2}).body == pair.body
    assert read_sale(cluster, sale)["state"] == "sold_out"
    assert cluster.claim_seat(sale, "last").body["position"] == 3
    assert get_error(cluster.claim_seat(sale, "late")) == (410, "sold_out")

    assert change_hold(cluster, sale, "c", "release").body["status"] == "released"
    assert (events.read_event(), events.data["through_position"]) == ("offered", 1)
    assert look_up_key(cluster, sale, "pair").body["status"] == "waiting"
    assert read_counts(cluster, sale) == {"held": 2, "returned": 1, "waiting": 3, "released": 1}
    change_hold(cluster, sale, "a", "release")
    assert (events.read_event(), events.data["through_position"]) == ("offered", 2)
    offer = look_up_key(cluster, sale, "pair").body
    assert (offer["status"], offer["seats"]) == ("offered", [3, 1])
    assert get_error(cluster.claim_seat(sale, "a")) == (410, "released")

    assert get_error(change_hold(cluster, sale, "pair", "confirm",
                                 expires_at=holds["a"]["expires_at"])) == (409, "hold_mismatch")
    for _ in range(2):
        confirmed = change_hold(cluster, sale, "pair", "confirm", expires_at=offer["expires_at"])
        assert confirmed.body == offer | {"status": "confirmed"}
    assert get_error(change_hold(cluster, sale, "pair", "release")) == (409, "confirmed")
    change_hold(cluster, sale, "pair", "void")
    assert wait_for_status(cluster, sale, "last", "offered")["seats"] == [3]
    assert look_up_key(cluster, sale, "pair").body["status"] == "voided"
    assert read_counts(cluster, sale) == {"held": 1, "offered": 1, "returned": 1, "released": 2}

    expected = [(1, "a", "released"), (1, "pair", "voided"), (2, "b", "held"),
                (3, "c", "released"), (3, "pair", "voided"), (3, "last", "offered")]
    assert list_holders(cluster, sale) == list_holders(cluster, sale, "limit=1") == expected
    assert list_holders(cluster, sale, "status=held,offered") == [expected[2], expected[5]]


def test_unconfirmed_holds_and_offers_expire(shared_cluster):
    cluster = shared_cluster
    sale = cluster.create_sale(1, hold_seconds=1, waitlist_capacity=2)
    hold = cluster.claim_seat(sale, "a").body
    cluster.claim_seat(sale, "b")
    cluster.claim_seat(sale, "c")
    claims = [wait_for_status(cluster, sale, key, "expired") for key in "abc"]
    assert [claim["seats"] for claim in claims] == [[1]] * 3
    for claim, successor in zip(claims, claims[1:]):
        assert claim["expires_at"] <= claim["returned_at"] <= successor["offered_at"]
    assert get_error(cluster.claim_seat(sale, "a")) == (410, "expired")
    assert get_error(change_hold(cluster, sale, "a", "confirm", expires_at=hold["expires_at"])) == (
        410, "expired")
    assert read_counts(cluster, sale) == {"returned": 1, "expired": 3}


def test_entries_that_left_get_no_seat(shared_cluster):
    cluster = shared_cluster
    sale = cluster.create_sale(2, max_quantity=3, hold_seconds=LONG_HOLD_SECONDS,
                               waitlist_capacity=10)
    cluster.claim_seat(sale, "a")
    assert cluster.claim_seat(sale, "straddler", body={"quantity": 3}).body["quantity"] == 1
    assert [cluster.claim_seat(sale, key).body["position"] for key in ("left", "next")] == [3, 4]
    assert change_hold(cluster, sale, "left", "release").body["seats"] == []
    change_hold(cluster, sale, "a", "release")
    assert wait_for_status(cluster, sale, "next", "offered")["seats"] == [1]
    assert look_up_key(cluster, sale, "straddler").body["status"] == "held"
    output = cluster.run_command("sale", "waitlist", sale).stdout
    assert [(row["position"], row["key"], row["status"], row["seat"])
            for row in csv.DictReader(output.splitlines())] == [
        ("1", "straddler", "released", ""), ("2", "straddler", "released", ""),
        ("3", "left", "released", ""), ("4", "next", "offered", "1")]


def test_close_stops_offers_and_allows_deletion(shared_cluster):
    cluster = shared_cluster
    sale = cluster.create_sale(1, hold_seconds=LONG_HOLD_SECONDS, waitlist_capacity=1)
    events = EventStream(cluster, cluster.get_address(), sale)
    cluster.claim_seat(sale, "a")
    cluster.claim_seat(sale, "b")
    assert events.read_event() == "sold_out"
    for method, suffix, body in (("DELETE", "", None), ("PATCH", "", {"capacity": 3})):
        response = cluster.send_with_retries(method, f"/v1/sales/{sale}{suffix}", body)
        assert (*get_error(response), response.body["state"]) == (409, "invalid_state", "sold_out")
    cluster.run_command("sale", "edit", sale, "--closes-at", format_future_time(1))
    assert events.read_event() == "closed"
    cluster.run_command("sale", "release", sale, "a")
    assert read_counts(cluster, sale) == {"returned": 1, "waiting": 1, "released": 1}
    cluster.run_command("sale", "delete", sale)
    assert events.read_event() == "deleted"


def test_reconnection_to_a_deleted_sale_with_offers_ends_with_deleted(shared_cluster):
    cluster = shared_cluster
    sale = cluster.create_sale(1, hold_seconds=LONG_HOLD_SECONDS, waitlist_capacity=1)
    events = EventStream(cluster, cluster.get_address(), sale)
    for key in "holder", "next":
        cluster.claim_seat(sale, key)
    change_hold(cluster, sale, "holder", "release")
    assert [events.read_event(), events.read_event()] == ["sold_out", "offered"]
    for action in "close", "delete":
        cluster.run_command("sale", action, sale)
    assert list(iter(events.read_event, None))[-1] == "deleted"
    events = EventStream(cluster, cluster.get_address(), sale, headers={"Last-Event-ID": "1"})
    assert list(iter(events.read_event, None)) == ["sold_out", "deleted"]


def test_waitlisted_keys_pass_the_winners_filter(shared_cluster):
    cluster = shared_cluster
    sale = cluster.create_sale(1, waitlist_capacity=20)
    assert "expires_at" not in cluster.claim_seat(sale, "winner").body
    keys = [f"entry{index}" for index in range(20)]
    positions = {key: cluster.claim_seat(sale, key).body for key in keys}

    def count_filtered_claims():
        return cluster.send_request("GET", "/v1/status").body["filtered_claims"]

    def is_filter_answering():
        previous_count = count_filtered_claims()
        cluster.claim_seats(sale, [f"late{index}" for index in range(20)])
        return count_filtered_claims() >= previous_count + 18
    wait_until(is_filter_answering, "the gateway has both filters")
    assert {key: cluster.claim_seat(sale, key).body for key in positions} == positions
    # Without hold_seconds, only a void returns a seat, and the offer is permanent.
    assert get_error(change_hold(cluster, sale, "winner", "release")) == (409, "confirmed")
    change_hold(cluster, sale, "winner", "void")
    assert wait_for_status(cluster, sale, "entry0", "confirmed")["expires_at"] is None


def test_resp_commands(shared_cluster):
    with connect_redis(shared_cluster, "admin") as connection:
        def execute_for_map(*arguments):
            reply = connection.execute_command(*arguments)
            return dict(zip(reply[::2], reply[1::2]))

        connection.execute_command("SALE.CREATE", "resp-holds", 2, "HOLDSECONDS", LONG_HOLD_SECONDS,
                                   "WAITLISTCAPACITY", 1)
        subscriber = connection.pubsub(ignore_subscribe_messages=True)
        subscriber.subscribe("offered:resp-holds")
        assert connection.execute_command("SALE.CLAIM", "resp-holds", "a") == 1
        seat, quantity, expires_at = connection.execute_command("SALE.CLAIMN", "resp-holds", "b", 1)
        assert (seat, quantity) == (2, 1)
        with pytest.raises(redis.ResponseError, match="^WAITLISTED 1$"):
            connection.execute_command("SALE.CLAIM", "resp-holds", "c")
        assert connection.execute_command("SALE.CLAIM", "resp-holds", "d") is None
        confirmed = execute_for_map("SALE.CONFIRM", "resp-holds", "b", expires_at)
        assert confirmed["status"] == "confirmed"
        assert execute_for_map("SALE.RELEASE", "resp-holds", "a")["status"] == "released"
        assert next(subscriber.listen())["data"] == "1"
        subscriber.close()
        assert execute_for_map("SALE.LOOKUP", "resp-holds", "c") == look_up_key(
            shared_cluster, "resp-holds", "c").body
        assert execute_for_map("SALE.GET", "resp-holds") == read_sale(shared_cluster, "resp-holds")
        for arguments, prefix in ((("SALE.CLAIM", "resp-holds", "a"), "RELEASED"),
                                  (("SALE.LOOKUP", "resp-holds", "d"), "NOSEATFINAL"),
                                  (("SALE.RELEASE", "resp-holds", "b"), "CONFIRMED"),
                                  (("SALE.CONFIRM", "resp-holds", "b", "soon"), "expires_at must")):
            with pytest.raises(redis.ResponseError, match=f"^{prefix} "):
                connection.execute_command(*arguments)


def test_command_line_and_export(shared_cluster):
    cluster, sale = shared_cluster, "cli-holds"
    cluster.run_command("sale", "create", sale, "--capacity", 1, "--hold-seconds", 5,
                        "--waitlist-capacity", 0, "--opens-at", format_future_time(3600))
    edited = cluster.run_json_command("sale", "edit", sale, "--hold-seconds", LONG_HOLD_SECONDS,
                                      "--waitlist-capacity", 5)
    assert (edited["hold_seconds"], edited["waitlist_capacity"]) == (LONG_HOLD_SECONDS, 5)
    cluster.run_command("sale", "open", sale)
    result = cluster.run_command("sale", "edit", sale, "--hold-seconds", 0, check=False)
    assert result.returncode == 1 and "hold_seconds cannot change" in result.stderr
    cluster.claim_seat(sale, "a")
    cluster.claim_seat(sale, "b")
    released = cluster.run_json_command("sale", "release", sale, "a")
    assert abs(datetime.fromisoformat(released["returned_at"])
               - datetime.now(timezone.utc)) < timedelta(minutes=1)
    offer = wait_for_status(cluster, sale, "b", "offered")
    assert cluster.run_json_command("sale", "lookup", sale, "b") == offer
    cluster.run_command("sale", "confirm", sale, "b", "--expires-at", offer["expires_at"])

    assert cluster.run_command("sale", "export", sale).stdout.splitlines() == [
        "seat,key,granted_at,delivery,voided,status,position,returned_at",
        f"1,a,{released['granted_at']},acknowledged,false,released,,{released['returned_at']}",
        f"1,b,{offer['offered_at']},,false,confirmed,1,"]
    output = cluster.run_command("sale", "export", sale, "--json", "--status", "confirmed,held")
    assert [json.loads(line) for line in output.stdout.splitlines()] == list_seats(
        cluster, sale)[1:]


def test_invalid_requests_are_refused(shared_cluster):
    cluster = shared_cluster
    plain_sale = cluster.create_sale(1)
    cluster.claim_seat(plain_sale, "a")
    assert get_error(change_hold(cluster, plain_sale, "a", "release")) == (409, "no_holds")
    for suffix in ("waitlist", "seats?status=held"):
        response = cluster.send_with_retries("GET", f"/v1/sales/{plain_sale}/{suffix}")
        assert get_error(response) == (409, "no_holds")
    sale = cluster.create_sale(1, hold_seconds=LONG_HOLD_SECONDS, waitlist_capacity=0)
    assert get_error(change_hold(cluster, sale, "a", "release")) == (404, "no_seat")
    assert get_error(change_hold(cluster, sale, "a", "confirm")) == (400, "invalid_request")
    assert cluster.send_request("GET", f"/v1/sales/{sale}/seats?status=paid").status == 400
    for settings in ({"hold_seconds": -1}, {"hold_seconds": 2_592_001}, {"waitlist_capacity": "1"}):
        response = cluster.send_request("PUT", "/v1/sales/invalid", {"capacity": 1, **settings})
        assert response.status == 400 and next(iter(settings)) in response.body["detail"]
