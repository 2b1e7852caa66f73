"""Claims, reads and HTTP/1.1 itself, on a real cluster."""

import socket
from concurrent.futures import ThreadPoolExecutor

import pytest

from api_clients import (EventStream, close_before_grant, connect_socket, encode_http_claim,
                         get_error, list_seats, read_http_response, read_sale, read_status,
                         receive_until_closed)
from local_cluster import wait_until


def test_put_is_idempotent(shared_cluster):
    def put_sale(body):
        return shared_cluster.send_request("PUT", "/v1/sales/A.b_c:1-2", body)

    created = put_sale({"capacity": 5})
    repeated = put_sale({"capacity": 5, "max_quantity": 1})
    assert (created.status, repeated.status, created.body) == (201, 200, repeated.body)
    assert get_error(put_sale({"capacity": 6})) == (409, "sale_exists")


def test_retry_is_identical_on_every_gateway_after_sell_out(shared_cluster):
    sale = shared_cluster.create_sale(2)
    claims = [shared_cluster.claim_seat(sale, key).body for key in ("a", "b")]
    assert [claim["seat"] for claim in claims] == [1, 2]
    for gateway in shared_cluster.list_nodes("gateway"):
        assert get_error(shared_cluster.claim_seat(sale, "c", gateway)) == (410, "sold_out")
        assert [shared_cluster.claim_seat(sale, key, gateway).body
                for key in ("a", '"b"')] == claims


def test_only_the_last_claim_gets_fewer_seats(shared_cluster):
    sale = shared_cluster.create_sale(6, max_quantity=4)

    def claim_seats(key, quantity):
        return shared_cluster.claim_seat(sale, key, body={"quantity": quantity})

    assert get_error(claim_seats("a", 5)) == (400, "invalid_request")
    for key, expected in [("a", (1, 4)), ("b", (5, 2)), ("b", (5, 2))]:
        claim = claim_seats(key, 4).body
        assert (claim["seat"], claim["quantity"]) == expected
    assert get_error(claim_seats("a", 3)) == (422, "key_reused")
    assert [seat["key"] for seat in list_seats(shared_cluster, sale, "limit=3")] == list("aaaabb")


def test_one_of_concurrent_claims_wins_the_last_seat(shared_cluster):
    sale = shared_cluster.create_sale(1)
    gateways = shared_cluster.list_nodes("gateway") * 4
    with ThreadPoolExecutor(len(gateways)) as executor:
        statuses = executor.map(
            lambda index: shared_cluster.claim_seat(sale, f"k{index}", gateways[index]).status,
            range(len(gateways)))
    assert sorted(statuses) == [200] + [410] * (len(gateways) - 1)


def test_read_counts_every_acknowledged_seat(shared_cluster):
    sale = shared_cluster.create_sale(10)
    for count in range(1, 6):
        shared_cluster.claim_seat(sale, f"k{count}")
        reading = read_sale(shared_cluster, sale, "gateway-1")
        assert reading == {
            "sale": sale, "sale_id": reading["sale_id"], "state": "open", "capacity": 10,
            "count": count, "granted": count, "gaps": 0, "unconfirmed": 0, "remaining": 10 - count,
            "max_quantity": 1, "first_seat": 1, "voided": 0, "shard_count": 2,
            "opens_at": None, "closes_at": None}


def test_alarm_reaches_early_and_late_subscribers(shared_cluster):
    sale = shared_cluster.create_sale(1)
    addresses = [shared_cluster.get_address(node) for node in shared_cluster.list_nodes("gateway")]
    streams = [EventStream(shared_cluster, address, sale) for address in addresses]
    shared_cluster.claim_seat(sale, "a")
    assert [stream.read_event() for stream in streams] == ["sold_out"] * len(streams)
    assert EventStream(shared_cluster, addresses[0], sale).read_event() == "sold_out"
    assert read_sale(shared_cluster, sale)["state"] == "sold_out"


def test_pipelined_replies_keep_request_order(shared_cluster):
    sale = shared_cluster.create_sale(1000)
    keys = [f"k{index}" for index in range(500)]
    with connect_socket(shared_cluster) as connection, connection.makefile("rb") as file:
        connection.sendall(b"".join(encode_http_claim(shared_cluster, sale, key) for key in keys))
        seats = {key: read_http_response(file)[1]["seat"] for key in keys}
    assert seats == {seat["key"]: seat["seat"] for seat in list_seats(shared_cluster, sale)}


def test_chunked_body_after_continue(shared_cluster):
    sale = shared_cluster.create_sale(10, max_quantity=2)
    with connect_socket(shared_cluster) as connection, connection.makefile("rb") as file:
        connection.sendall(encode_http_claim(
            shared_cluster, sale, "a", "transfer-encoding: chunked\r\nEXPECT: 100-continue\r\n"))
        assert file.readline() + file.readline() == b"HTTP/1.1 100 Continue\r\n\r\n"
        connection.sendall(b'4\r\n{"qu\r\na\r\nantity":2}\r\n0\r\n\r\n')
        assert read_http_response(file)[1]["quantity"] == 2


def test_head_has_the_headers_of_get_and_no_body(shared_cluster):
    sale = shared_cluster.create_sale(10)
    headers = shared_cluster.send_request("GET", f"/v1/sales/{sale}").headers
    with connect_socket(shared_cluster) as connection:
        connection.sendall(
            f"HEAD /v1/sales/{sale} HTTP/1.0\r\n"
            f"Authorization: Bearer {shared_cluster.read_token('client')}\r\n\r\n".encode())
        assert receive_until_closed(connection).decode().endswith(
            f"Content-Length: {headers['Content-Length']}\r\n\r\n")


def test_half_closed_client_gets_its_seat(shared_cluster):
    sale = shared_cluster.create_sale(10)
    with connect_socket(shared_cluster) as connection, connection.makefile("rb") as file:
        connection.sendall(encode_http_claim(shared_cluster, sale, "a"))
        connection.shutdown(socket.SHUT_WR)
        assert read_http_response(file)[1]["seat"] == 1
        assert file.read() == b""
    assert read_sale(shared_cluster, sale)["count"] == 1


def test_client_that_leaves_makes_a_gap_until_it_retries(cluster):
    sale = cluster.create_sale(10)
    read_sale(cluster, sale)
    with connect_socket(cluster) as connection:
        close_before_grant(cluster, connection, encode_http_claim(cluster, sale, "a"))
    wait_until(lambda: read_sale(cluster, sale)["granted"], "the seat is granted")
    reading = read_sale(cluster, sale)
    assert (reading["count"], reading["gaps"], reading["unconfirmed"]) == (0, 1, 0)
    assert [(seat["key"], seat["delivery"])
            for seat in list_seats(cluster, sale, "gaps=true")] == [("a", "gap")]

    assert cluster.claim_seat(sale, "a", "gateway-1").body["seat"] == 1
    assert read_sale(cluster, sale)["count"] == 1
    assert list_seats(cluster, sale, "gaps=true") == []


def queue_claims_and_close_first(cluster):
    """Queues two claims at a gateway without parents, and closes the connection of the first.

    Returns the sale once the second is granted, or None if it expired before the parents returned,
    since the first may then have expired too.
    """
    sale = cluster.create_sale(10)
    read_sale(cluster, sale)
    combiners = cluster.list_nodes("combiner")
    cluster.kill_nodes(*combiners)
    wait_until(lambda: not read_status(cluster)["active_parents"], "the gateway has no parent")
    claim_count = read_status(cluster)["claims_received"]
    with connect_socket(cluster) as connection, connection.makefile("rb") as file:
        with connect_socket(cluster) as closing_connection:
            closing_connection.sendall(encode_http_claim(cluster, sale, "closed"))
            wait_until(lambda: read_status(cluster)["claims_received"] > claim_count,
                       "the first claim is queued")
            connection.sendall(encode_http_claim(cluster, sale, "open"))
        cluster.start_nodes(*combiners)
        status, _ = read_http_response(file)
    assert status in (200, 503)
    return sale if status == 200 else None


def test_queued_claim_takes_no_seat_once_its_client_has_left(cluster):
    sale = wait_until(lambda: queue_claims_and_close_first(cluster), "the second claim is granted")
    wait_until(lambda: read_status(cluster)["pending_claims"] == 0, "no claim is pending")
    assert [seat["key"] for seat in list_seats(cluster, sale)] == ["open"]
    assert read_sale(cluster, sale)["granted"] == 1


@pytest.mark.parametrize("key, headers, status, cause", [
    ("", "", 400, "1 to 255"),
    ("k" * 256, "", 400, "1 to 255"),
    ("a", "Idempotency-Key: b\r\n", 400, "repeated"),
    ("a", "Content-Length: x\r\n", 400, "Content-Length"),
    ("a", "Transfer-Encoding: gzip\r\n", 400, "chunked"),
    ("a", "Content-Length: 1\r\n\r\n{", 400, "JSON"),
    ("a", 'Content-Length: 10\r\n\r\n{"seat":1}', 400, "seat"),
    ("a", "Content-Length: 99999999\r\n", 413, "4096"),
    ("a", "Cookie: " + "x" * 100000 + "\r\n", 431, "16384"),
], ids=lambda value: str(value)[:20])
def test_bad_request_names_its_cause_and_takes_no_seat(shared_cluster, key, headers, status, cause):
    sale = shared_cluster.create_sale(10)
    with connect_socket(shared_cluster) as connection, connection.makefile("rb") as file:
        connection.sendall(encode_http_claim(shared_cluster, sale, key, headers))
        actual_status, problem = read_http_response(file)
    assert actual_status == status and cause in problem["detail"]
    assert read_sale(shared_cluster, sale)["granted"] == 0


@pytest.mark.parametrize("method, suffix", [
    ("POST", "/claims"), ("GET", ""), ("GET", "/events"), ("GET", "/seats"), ("GET", "/claims/a"),
    ("POST", "/claims/a/void"), ("POST", "/pause"), ("POST", "/close"), ("DELETE", "")])
def test_unknown_sale(shared_cluster, method, suffix):
    response = shared_cluster.send_request(method, f"/v1/sales/missing{suffix}",
                                           headers={"Idempotency-Key": "a"})
    assert get_error(response) == (404, "unknown_sale")


def test_gateway_without_the_root_says_unavailable_instead_of_unknown_sale(cluster):
    cluster.kill_nodes(*cluster.list_nodes("root"))
    response = cluster.send_request("GET", "/v1/sales/missing")
    assert get_error(response) == (503, "unavailable")
    assert response.headers["Retry-After"] == "1" and response.body["retry_after_ms"] > 0
