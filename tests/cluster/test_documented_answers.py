"""Answers in rare states, and to rare forms of a request."""

import signal

import pytest

from api_clients import (EventStream, connect_socket, count_shard_claims, encode_http_claim,
                         format_future_time, get_error, read_http_response)
from local_cluster import wait_until

HOLDS = {"hold_seconds": 600, "waitlist_capacity": 0}


def test_lookup_evaluates_preconditions(shared_cluster):
    sale = shared_cluster.create_sale(2)
    shared_cluster.claim_seat(sale, "a")
    statuses = [
        shared_cluster.send_with_retries("GET", f"/v1/sales/{sale}/claims/{key}",
                                         headers=headers).status
        for key in "ab" for headers in ({"If-Match": '"x"'}, {"If-None-Match": "*"},
                                        {"If-Match": "*"})]
    assert statuses == [412, 304, 200, 404, 404, 404]


def test_zero_with_a_fraction_is_an_integer(shared_cluster):
    sale = shared_cluster.create_sale(1, hold_seconds=0.0, waitlist_capacity=0.0)
    assert "expires_at" not in shared_cluster.claim_seat(sale, "a").body


def test_edit_that_enables_holds_needs_a_waitlist_capacity_other_than_null(shared_cluster):
    sale = shared_cluster.create_sale(1, opens_at=format_future_time(3600))
    response = shared_cluster.send_with_retries("PATCH", f"/v1/sales/{sale}",
                                                HOLDS | {"waitlist_capacity": None})
    assert (response.status, response.body.get("code")) == (409, "invalid_state")


def test_confirmed_key_refuses_another_expires_at(shared_cluster):
    sale = shared_cluster.create_sale(2, **HOLDS)
    expires_at = shared_cluster.claim_seat(sale, "a").body["expires_at"]
    statuses = [shared_cluster.send_with_retries("POST", f"/v1/sales/{sale}/claims/a/confirm",
                                                 {"expires_at": time}).status
                for time in (expires_at, format_future_time(1), expires_at)]
    assert statuses == [200, 409, 200]


def test_voided_key_of_a_scheduled_sale_is_voided_for_every_action(shared_cluster):
    sale = shared_cluster.create_sale(1, opens_at=format_future_time(3600), **HOLDS)
    path = f"/v1/sales/{sale}/claims/a"
    assert shared_cluster.send_with_retries("POST", f"{path}/void").status == 200
    for action, body in ("release", None), ("confirm", {"expires_at": format_future_time(1)}):
        response = shared_cluster.send_with_retries("POST", f"{path}/{action}", body)
        assert get_error(response) == (410, "voided")


def test_event_stream_waits_for_a_pipelined_deletion(shared_cluster):
    sale = shared_cluster.create_sale(1)
    shared_cluster.claim_seat(sale, "a")
    events = EventStream(shared_cluster, shared_cluster.get_address(), sale)
    assert events.read_event() == "sold_out"
    headers = f"Host: test\r\nAuthorization: Bearer {shared_cluster.read_token('admin')}\r\n\r\n"
    with connect_socket(shared_cluster) as connection, connection.makefile("rb") as file:
        connection.sendall(f"DELETE /v1/sales/{sale} HTTP/1.1\r\n{headers}"
                           f"GET /v1/sales/{sale}/events HTTP/1.1\r\n{headers}".encode())
        assert read_http_response(file)[0] == 200
        assert file.readline().split()[1] == b"404"


@pytest.mark.parametrize("settings, expected_events", [
    ({}, ["sold_out", "deleted"]), (HOLDS, ["sold_out", "closed", "deleted"])],
    ids=["plain", "holds"])
def test_close_between_the_last_seat_and_the_alarm(cluster, settings, expected_events):
    sale = cluster.create_sale(1, **settings)
    path = f"/v1/sales/{sale}"
    events = EventStream(cluster, cluster.get_address(), sale)
    cluster.send_with_retries("GET", path, node_id="gateway-1")
    with connect_socket(cluster, node_id="gateway-1") as connection:
        # The alarm waits 500 ms for the receipt of the paused gateway.
        with cluster.pause_nodes(*cluster.list_nodes("root")):
            connection.sendall(encode_http_claim(cluster, sale, "a"))
            wait_until(lambda: count_shard_claims(cluster) > 0, "a shard has the claim")
            cluster.send_signal(signal.SIGSTOP, "gateway-1")
        wait_until(lambda: cluster.send_request("GET", f"{path}/claims/a").status == 200,
                   "the seat is granted")
        reading = cluster.send_with_retries("POST", f"{path}/close").body
        assert reading["state"] == expected_events[-2]
        assert cluster.send_with_retries("DELETE", path).status == 200
    received_events = list(iter(events.read_event, None))
    # A state that lasts only milliseconds can be skipped.
    assert received_events in (expected_events, ["sold_out", "deleted"])
