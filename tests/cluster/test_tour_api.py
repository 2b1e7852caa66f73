"""Creating, editing, controlling and reading tours, through HTTP and RESP."""

import gzip
import http.client
import json
import os
from typing import Any

import pytest
import redis

from api_clients import connect_redis, format_future_time, get_error, read_sale
from local_cluster import TIMEOUT_SECONDS, Cluster, wait_until


def create_tour(cluster: Cluster, **settings: Any) -> str:
    name = f"tour-{os.urandom(6).hex()}"
    assert cluster.send_with_retries("PUT", f"/v1/tours/{name}", settings).status in (200, 201)
    return name


def control_tour(cluster: Cluster, tour: str, action: str) -> dict[str, Any]:
    response = cluster.send_with_retries("POST", f"/v1/tours/{tour}/{action}")
    assert response.status == 200, response.body
    return dict(response.body)


def read_version(cluster: Cluster, path: str) -> dict[str, str]:
    """Returns the header that names the current version of a sale or a tour."""
    version = cluster.send_with_retries("GET", f"{path}/version").body["version"]
    return {"Sale-Version": str(version)}


def wait_for_availability(cluster: Cluster, tour: str, sale: str, **expected: Any) -> None:
    def has_expected_row() -> bool:
        rows = cluster.send_with_retries("GET", f"/v1/tours/{tour}/availability").body["sales"]
        return any(row["sale"] == sale and row.items() >= expected.items() for row in rows)
    wait_until(has_expected_row, f"the availability of {sale} has {expected}")


def test_settings_change_only_by_an_edit(shared_cluster: Cluster) -> None:
    path = f"/v1/tours/{create_tour(shared_cluster)}"

    def send_settings(method: str, **settings: Any) -> tuple[Any, ...]:
        response = shared_cluster.send_with_retries(method, path, settings)
        if response.status != 200:
            return tuple(get_error(response))
        return response.body["max_per_customer"], response.body["max_claims_per_customer"]

    assert send_settings("PUT") == (0, 0)
    assert send_settings("PUT", max_per_customer=4) == (409, "tour_exists")
    assert send_settings("PATCH", max_per_customer=4) == (4, 10)
    assert send_settings("PATCH", max_per_customer=None, max_claims_per_customer=3) == (4, 3)
    for value in (-1, 10_001, "4", 1.5, True):
        assert send_settings("PATCH", max_per_customer=value) == (400, "invalid_request")
    assert send_settings("PATCH") == (400, "invalid_request")
    assert send_settings("PUT") == (409, "tour_exists")
    for header, method in [("If-None-Match", "PUT"), ("If-None-Match", "DELETE")]:
        assert shared_cluster.send_with_retries(method, path, headers={header: "*"}).status == 412
    assert shared_cluster.send_with_retries("PATCH", path, {}, token="client").status == 403


def test_a_sale_stays_in_its_tour(shared_cluster: Cluster) -> None:
    tour = create_tour(shared_cluster)
    sale = shared_cluster.create_sale(5, tour=tour, hold_seconds=60)
    reading = read_sale(shared_cluster, sale)
    assert (reading["tour"], reading["waitlist_capacity"]) == (tour, 100_000_000)
    assert "tour" not in read_sale(shared_cluster, shared_cluster.create_sale(5))
    settings = {"capacity": 5, "hold_seconds": 60, "waitlist_capacity": 100_000_000}
    for method, name, expected in [("PUT", None, (409, "sale_exists")),
                                   ("PUT", create_tour(shared_cluster), (409, "sale_exists")),
                                   ("PUT", "missing", (404, "unknown_tour")),
                                   ("PUT", "a b", (400, "invalid_request")),
                                   ("PATCH", tour, (400, "invalid_request"))]:
        assert get_error(shared_cluster.send_with_retries(
            method, f"/v1/sales/{sale}", settings | {"tour": name})) == expected


def test_controls_act_on_each_sale_that_allows_them(shared_cluster: Cluster) -> None:
    tour = create_tour(shared_cluster)
    outsider = shared_cluster.create_sale(5)
    running = shared_cluster.create_sale(5, tour=tour, hold_seconds=600)
    scheduled = shared_cluster.create_sale(7, tour=tour, opens_at=format_future_time(3600))
    assert shared_cluster.claim_seat(running, "{ann}1").status == 200

    def list_states() -> list[str]:
        return [read_sale(shared_cluster, sale)["state"] for sale in (running, scheduled, outsider)]

    reading = control_tour(shared_cluster, tour, "pause")
    assert reading.items() >= {"sales": 2, "paused_sales": 1, "scheduled_sales": 1, "capacity": 12,
                               "granted": 1, "held": 1, "remaining": 11}.items()
    assert get_error(shared_cluster.claim_seat(running, "{bob}1", "gateway-1")) == (409, "not_open")
    for action, expected in [("open", ["paused", "open", "open"]), ("resume", ["open"] * 3)]:
        control_tour(shared_cluster, tour, action)
        assert list_states() == expected
    path = f"/v1/tours/{tour}"
    assert get_error(shared_cluster.send_with_retries("DELETE", path)) == (409, "invalid_state")
    control_tour(shared_cluster, tour, "close")
    assert list_states() == ["closed", "closed", "open"]
    assert shared_cluster.send_with_retries("DELETE", path).status == 200
    assert get_error(shared_cluster.claim_seat(running, "{ann}1", "gateway-1")) == (
        404, "unknown_sale")
    assert get_error(shared_cluster.send_with_retries("GET", path)) == (404, "unknown_tour")
    assert get_error(shared_cluster.send_with_retries("PUT", path)) == (409, "tour_exists")


def test_a_stale_request_undoes_no_later_one(shared_cluster: Cluster) -> None:
    tour = create_tour(shared_cluster)
    paths = [f"/v1/tours/{tour}", f"/v1/sales/{shared_cluster.create_sale(5, tour=tour)}"]
    control_tour(shared_cluster, tour, "pause")
    for stale_path in paths:
        for later_path in paths:
            headers = read_version(shared_cluster, stale_path)
            assert shared_cluster.send_with_retries("POST", f"{later_path}/pause").status == 200
            assert shared_cluster.send_with_retries(
                "POST", f"{stale_path}/resume", headers=headers).status == 412


def test_availability_follows_the_seats(shared_cluster: Cluster) -> None:
    tour = create_tour(shared_cluster)
    sale = shared_cluster.create_sale(2, tour=tour, hold_seconds=600)

    def release_key(key: str) -> None:
        assert shared_cluster.send_with_retries(
            "POST", f"/v1/sales/{sale}/claims/{key}/release").status == 200

    wait_for_availability(shared_cluster, tour, sale, state="open", capacity=2, remaining=2)
    shared_cluster.claim_seat(sale, "{a}1")
    wait_for_availability(shared_cluster, tour, sale, remaining=1, returned=0)
    release_key("{a}1")
    wait_for_availability(shared_cluster, tour, sale, remaining=1, returned=1)
    shared_cluster.claim_seat(sale, "{b}1")
    for key in ("{c}1", "{d}1", "{e}1"):
        assert shared_cluster.claim_seat(sale, key, body={"waitlist": True}).status == 202
    wait_for_availability(shared_cluster, tour, sale, state="sold_out", remaining=0, returned=0,
                          waiting=2)
    release_key("{e}1")
    wait_for_availability(shared_cluster, tour, sale, waiting=1)
    shared_cluster.send_with_retries("PATCH", f"/v1/sales/{sale}", {"capacity": 5})
    wait_for_availability(shared_cluster, tour, sale, capacity=5, returned=2, waiting=0)


def test_public_availability_is_compressed_and_cacheable(shared_cluster: Cluster) -> None:
    tour = create_tour(shared_cluster)
    sales = sorted(shared_cluster.create_sale(9, tour=tour) for _ in range(20))
    path = f"/v1/tours/{tour}/availability"
    private = shared_cluster.send_with_retries("GET", path, token="client")
    assert [row["sale"] for row in private.body["sales"]] == sales
    assert private.headers["Cache-Control"] == "private, max-age=1"
    for target in (path, "/v1/tours/missing/availability"):
        assert shared_cluster.send_request("GET", target, token=None).status == 401
    shared_cluster.send_with_retries("PATCH", f"/v1/tours/{tour}", {"public_availability": True})

    tag = private.headers["ETag"]
    connection = http.client.HTTPConnection(*shared_cluster.get_address(), timeout=TIMEOUT_SECONDS)
    # Together the replies exceed what a connection without a token may leave unread.
    for _ in range(200):
        connection.request("GET", path, headers={"Accept-Encoding": "br, gzip;q=0.5"})
        response = connection.getresponse()
        assert json.loads(gzip.decompress(response.read())) == private.body
        assert (response.headers["Cache-Control"], response.headers["ETag"],
                response.headers["Connection"]) == ("public, max-age=1", tag, None)
    connection.close()
    for headers, status in [({"If-None-Match": f'"other", {tag}'}, 304),
                            ({"If-None-Match": 'W/"1"', "Accept-Encoding": "gzip;q=0, *"}, 200),
                            ({"If-Match": tag}, 412), ({"Authorization": "Bearer x"}, 401)]:
        assert shared_cluster.send_request("GET", path, token=None,
                                           headers=headers).status == status
    assert shared_cluster.send_with_retries("GET", path, node_id="gateway-1",
                                            headers={"If-None-Match": tag}).status == 304


def test_resp_commands(shared_cluster: Cluster) -> None:
    with connect_redis(shared_cluster, "admin") as client:
        # Each of these depends on the one before it.
        pipeline = client.pipeline(transaction=False)
        pipeline.execute_command("TOUR.CREATE", "resp", "MAXPERCUSTOMER", 4)
        pipeline.execute_command("SALE.CREATE", "resp-a", 3, "HOLDSECONDS", 60, "TOUR", "resp")
        pipeline.execute_command("TOUR.EDIT", "resp", "PUBLICAVAILABILITY", 1)
        pipeline.execute_command("TOUR.GET", "resp")
        pipeline.execute_command("TOUR.AVAILABILITY", "resp")
        pipeline.execute_command("SALE.GET", "resp-a")
        *changes, reading, availability, sale = pipeline.execute()
        assert changes == ["OK"] * 3
        assert dict(zip(reading[::2], reading[1::2])).items() >= {
            "max_per_customer": 4, "public_availability": 1, "capacity": 3}.items()
        assert availability == [["resp-a", "open", 3, 3, 0, 0]]
        assert sale[-2:] == ["tour", "resp"]
        for command, message in [("TOUR.GET missing", "NOTOUR"), ("TOUR.CREATE resp", "exists"),
                                 ("TOUR.EDIT resp MAXPERCUSTOMER x", "max_per_customer must"),
                                 ("SALE.EDIT resp-a TOUR resp", "the options are")]:
            with pytest.raises(redis.ResponseError, match=message):
                client.execute_command(*command.split())


def test_outages_give_no_stale_answer_and_a_restart_keeps_the_tour(cluster: Cluster) -> None:
    tour = create_tour(cluster, max_per_customer=4)
    sale = cluster.create_sale(5, tour=tour)
    path = f"/v1/tours/{tour}"
    wait_for_availability(cluster, tour, sale, remaining=5)

    def is_edit_committed() -> bool:
        assert cluster.send_request("PATCH", path, {"max_per_customer": 2}).status == 503
        return any(f'accepted: action=edit tour={tour} max_per_customer=2 token="admin"'
                   in cluster.get_log_path(node).read_text() for node in cluster.list_nodes("root"))

    with cluster.pause_nodes("shard-0-0", "shard-0-1", "shard-0-2"):
        wait_until(is_edit_committed, "the root has logged the edit")
    with cluster.pause_nodes(*cluster.list_nodes("root")):
        wait_until(lambda: cluster.send_request("GET", f"{path}/availability").status == 503,
                   "the gateway notices the outage")
    cluster.kill_nodes()
    cluster.start_nodes(*cluster.nodes)
    cluster.wait_until_healthy()
    assert cluster.send_with_retries("GET", path).body.items() >= {
        "max_per_customer": 2, "sales": 1}.items()
