"""Explicit opening, edits, closes_at and the description of conflicts, on a real cluster."""

import pytest
import redis

from api_clients import EventStream, connect_redis, format_future_time, get_error, read_sale
from local_cluster import wait_until

PAST_TIME = "2020-05-01T09:00:00Z"


def send_settings(cluster, method, sale, **settings):
    return cluster.send_with_retries(method, f"/v1/sales/{sale}", settings)


def get_conflict(response):
    assert response.status == 409, response.body
    return response.body["code"], response.body.get("state"), response.body.get("field")


@pytest.mark.parametrize("options", [[], ["--opens-at", PAST_TIME]])
def test_repeated_creation_does_not_open_a_scheduled_sale(shared_cluster, options):
    opens_at = format_future_time(3600)
    sale = shared_cluster.create_sale(5, opens_at=opens_at)
    result = shared_cluster.run_command("sale", "create", sale, "--capacity", 5, *options,
                                        check=False)
    assert result.returncode == 1 and opens_at in result.stderr and "sale open" in result.stderr
    with connect_redis(shared_cluster, "admin") as connection:
        with pytest.raises(redis.ResponseError, match="opens_at must be in the future"):
            connection.execute_command("SALE.CREATE", sale, 5,
                                       *(["OPENSAT", PAST_TIME] if options else []))
    response = send_settings(shared_cluster, "PATCH", sale, opens_at=PAST_TIME if options else None)
    assert get_conflict(response) == ("invalid_state", "scheduled", "opens_at")
    assert get_error(shared_cluster.claim_seat(sale, "a")) == (409, "not_open")

    for _ in range(2):
        assert shared_cluster.run_json_command("sale", "open", sale)["state"] == "open"
    assert shared_cluster.claim_seat(sale, "a", "gateway-1").body["seat"] == 1


def test_mistyped_capacity_is_corrected_before_the_opening(shared_cluster):
    opens_at = format_future_time(3600)
    sale = shared_cluster.create_sale(1000, opens_at=opens_at)
    assert get_error(shared_cluster.claim_seat(sale, "a")) == (409, "not_open")
    response = send_settings(shared_cluster, "PUT", sale, capacity=100, opens_at=opens_at)
    assert (response.status, response.body["capacity"]) == (200, 100)
    edited = shared_cluster.run_json_command("sale", "edit", sale, "--capacity", 2)
    assert (edited["state"], edited["capacity"], edited["opens_at"]) == ("scheduled", 2, opens_at)
    assert get_conflict(send_settings(shared_cluster, "PATCH", sale, max_quantity=2)) == (
        "invalid_state", "scheduled", "max_quantity")

    shared_cluster.run_command("sale", "edit", sale, "--opens-at", format_future_time(3))
    wait_until(lambda: read_sale(shared_cluster, sale)["state"] == "open", "the sale opens")
    assert set(shared_cluster.claim_seats(sale, ["a", "b", "c"]).values()) == {1, 2, None}


@pytest.mark.parametrize("field", ["closes_at", "hold_seconds", "waitlist_capacity"])
def test_repeated_creation_removes_no_setting(shared_cluster, field):
    opens_at = format_future_time(3600)
    value, default = (format_future_time(7200), None) if field == "closes_at" else (600, 0)
    optional_settings = {"waitlist_capacity": 0} if field == "hold_seconds" else {}
    optional_settings[field] = value
    sale = shared_cluster.create_sale(1000, opens_at=opens_at, **optional_settings)
    response = send_settings(shared_cluster, "PUT", sale, capacity=100, opens_at=opens_at)
    assert get_conflict(response) == ("sale_exists", "scheduled", field)
    result = shared_cluster.run_command("sale", "create", sale, "--capacity", 100,
                                        "--opens-at", opens_at, check=False)
    assert result.returncode == 1
    assert f"cannot remove {field}" in result.stderr and "sale edit" in result.stderr
    with connect_redis(shared_cluster, "admin") as connection:
        with pytest.raises(redis.ResponseError, match=f"cannot remove {field}"):
            connection.execute_command("SALE.CREATE", sale, 100, "OPENSAT", opens_at)
    assert read_sale(shared_cluster, sale).items() >= {"capacity": 1000, field: value}.items()

    settings = {"capacity": 100, "opens_at": opens_at, **optional_settings}
    assert send_settings(shared_cluster, "PUT", sale, **settings).status == 200
    assert read_sale(shared_cluster, sale).items() >= settings.items()
    assert send_settings(shared_cluster, "PATCH", sale, **{field: default}).status == 200
    assert not read_sale(shared_cluster, sale).get(field)


def test_capacity_only_increases_from_the_opening_to_the_last_seat(shared_cluster):
    sale = shared_cluster.create_sale(3)
    assert shared_cluster.claim_seat(sale, "a").body["seat"] == 1
    response = send_settings(shared_cluster, "PATCH", sale, capacity=2)
    assert get_conflict(response) == ("invalid_state", "open", "capacity")
    assert response.body["detail"] == (
        "the sale is open with capacity 3; capacity cannot decrease after the opening")
    assert get_conflict(send_settings(shared_cluster, "PUT", sale, capacity=50)) == (
        "sale_exists", "open", "capacity")

    assert send_settings(shared_cluster, "PATCH", sale, capacity=50).body["capacity"] == 50
    assert read_sale(shared_cluster, sale, "gateway-2")["remaining"] == 49
    stream = EventStream(shared_cluster, shared_cluster.get_address("gateway-2"), sale)
    seats = shared_cluster.claim_seats(sale, [f"key-{index}" for index in range(80)], "gateway-1")
    assert sorted(filter(None, seats.values())) == list(range(2, 51))
    assert stream.read_event() == "sold_out"
    assert get_conflict(send_settings(shared_cluster, "PATCH", sale, capacity=51)) == (
        "invalid_state", "sold_out", "capacity")
    response = shared_cluster.send_with_retries("POST", f"/v1/sales/{sale}/pause")
    assert get_conflict(response) == ("invalid_state", "sold_out", None)


def test_sale_closes_at_closes_at(shared_cluster):
    sale = shared_cluster.create_sale(5, closes_at=format_future_time(3600))
    stream = EventStream(shared_cluster, shared_cluster.get_address("gateway-1"), sale)
    claim = shared_cluster.claim_seat(sale, "a").body
    assert get_conflict(send_settings(shared_cluster, "PATCH", sale, closes_at=PAST_TIME)) == (
        "invalid_state", "open", "closes_at")
    assert shared_cluster.run_json_command(
        "sale", "edit", sale, "--closes-at", "never")["closes_at"] is None

    closes_at = format_future_time(2)
    assert send_settings(shared_cluster, "PATCH", sale, closes_at=closes_at).status == 200
    assert stream.read_event() == "closed"
    assert format_future_time(0) >= closes_at
    assert get_error(shared_cluster.claim_seat(sale, "b")) == (410, "closed")
    assert shared_cluster.claim_seat(sale, "a").body == claim
    assert send_settings(shared_cluster, "PUT", sale, capacity=5, closes_at=closes_at).status == 200


def test_sale_that_could_never_sell_is_not_created(shared_cluster):
    assert get_conflict(send_settings(shared_cluster, "PUT", "late", capacity=5,
                                      closes_at=PAST_TIME)) == ("invalid_state", None, "closes_at")
    response = send_settings(shared_cluster, "PUT", "late", capacity=5,
                             opens_at=format_future_time(7200), closes_at=format_future_time(3600))
    assert get_error(response) == (400, "invalid_request")
    assert send_settings(shared_cluster, "PUT", "late", capacity=5).status == 201


def test_read_includes_the_settings(shared_cluster):
    settings = {"capacity": 7, "max_quantity": 3, "opens_at": format_future_time(3600),
                "closes_at": format_future_time(7200)}
    with connect_redis(shared_cluster, "admin") as connection:
        connection.execute_command("SALE.CREATE", "resp", 7, "MAXQUANTITY", 3, "OPENSAT",
                                   settings["opens_at"], "CLOSESAT", settings["closes_at"])
        reply = connection.execute_command("SALE.GET", "resp")
    reading = read_sale(shared_cluster, "resp")
    assert reading.items() >= settings.items()
    assert dict(zip(reply[::2], reply[1::2])) == reading
