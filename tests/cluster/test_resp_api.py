"""The RESP commands on a real cluster, through redis-py and raw sockets."""

import resource
from contextlib import ExitStack

import pytest
import redis

from api_clients import (close_before_grant, connect_redis, connect_socket, format_future_time,
                         list_seats, read_sale, receive_until_closed)
from local_cluster import TIMEOUT_SECONDS, wait_until


def encode_commands(cluster, *commands):
    return "".join(f"{command}\r\n"
                   for command in (f"AUTH {cluster.read_token('client')}", *commands)).encode()


def test_claims_until_sold_out(shared_cluster):
    admin = connect_redis(shared_cluster, "admin")
    assert admin.execute_command("SALE.CREATE", "resp", 4, "MAXQUANTITY", 2) == "OK"
    client = connect_redis(shared_cluster, node_id="gateway-1")
    assert client.execute_command("SALE.CLAIM", "resp", "a") == 1
    assert client.execute_command("SALE.CLAIMN", "resp", "b", 2) == [2, 2]
    assert client.execute_command("SALE.CLAIMN", "resp", "c", 2) == [4, 1]
    assert client.execute_command("SALE.CLAIM", "resp", "d") is None
    assert client.execute_command("SALE.CLAIMN", "resp", "e", 2) is None
    assert shared_cluster.claim_seat("resp", "a").body["seat"] == 1


def test_get_has_the_fields_of_the_http_read(shared_cluster):
    sale = shared_cluster.create_sale(3)
    shared_cluster.claim_seat(sale, "a")
    fields = connect_redis(shared_cluster).execute_command("SALE.GET", sale)
    assert dict(zip(fields[::2], fields[1::2])) == read_sale(shared_cluster, sale)


def test_error_prefixes(shared_cluster):
    sale = shared_cluster.create_sale(5, max_quantity=2)
    scheduled_sale = shared_cluster.create_sale(5, opens_at=format_future_time(3600))
    shared_cluster.claim_seat(sale, "a")
    shared_cluster.send_with_retries("POST", f"/v1/sales/{sale}/claims/b/void")
    shared_cluster.send_with_retries("POST", f"/v1/sales/{sale}/close")
    client = connect_redis(shared_cluster)
    for command, pattern in [
            ("SALE.CLAIM missing a", "^NOSALE "), ("SALE.GET missing", "^NOSALE "),
            (f"SALE.CLAIM {scheduled_sale} a", "^NOTOPEN "), (f"SALE.CLAIM {sale} b", "^VOIDED "),
            (f"SALE.CLAIMN {sale} a 2", "^KEYREUSED "), (f"SALE.CLAIM {sale} c", "^CLOSED "),
            (f"SALE.CLAIMN {sale} c 3", "max_quantity"), (f"INCR {sale}", "SALE.CLAIM")]:
        with pytest.raises(redis.ResponseError, match=pattern):
            client.execute_command(*command.split())


def test_pipeline_longer_than_the_in_flight_limit(shared_cluster):
    sale = shared_cluster.create_sale(100_000)
    keys = [f"k{index}" for index in range(40_000)]
    pipeline = connect_redis(shared_cluster).pipeline(transaction=False)
    for key in keys:
        pipeline.execute_command("SALE.CLAIM", sale, key)
    seats = dict(zip(keys, pipeline.execute()))
    assert seats == {seat["key"]: seat["seat"] for seat in list_seats(shared_cluster, sale)}
    assert read_sale(shared_cluster, sale)["count"] == len(keys)


def test_reads_between_pipelined_claims_leave_no_seat_unconfirmed(shared_cluster):
    sale = shared_cluster.create_sale(1000)
    pipeline = connect_redis(shared_cluster).pipeline(transaction=False)
    for index in range(500):
        pipeline.execute_command("SALE.GET", sale).execute_command("SALE.CLAIM", sale, index)
    replies = pipeline.execute()
    assert sorted(replies[1::2]) == list(range(1, 501))
    assert {fields[fields.index("unconfirmed") + 1] for fields in replies[::2]} == {0}


def test_transaction_is_refused_and_takes_no_seat(shared_cluster):
    sale = shared_cluster.create_sale(5)
    with pytest.raises(redis.ResponseError, match="transaction=False"):
        connect_redis(shared_cluster).pipeline().execute_command("SALE.CLAIM", sale, "a").execute()
    assert read_sale(shared_cluster, sale)["granted"] == 0


def test_subscription_before_the_sale_exists_and_after_the_alarm(shared_cluster):
    def subscribe():
        subscriber = connect_redis(shared_cluster, node_id="gateway-2").pubsub()
        subscriber.subscribe("soldout:future")
        assert subscriber.get_message(timeout=TIMEOUT_SECONDS)["type"] == "subscribe"
        return subscriber

    early_subscriber = subscribe()
    shared_cluster.send_with_retries("PUT", "/v1/sales/future", {"capacity": 2})
    shared_cluster.claim_seat("future", "a")
    assert early_subscriber.get_message(timeout=0.2) is None
    shared_cluster.claim_seat("future", "b")
    assert early_subscriber.get_message(timeout=TIMEOUT_SECONDS)["data"] == "sold_out"
    assert subscribe().get_message(timeout=TIMEOUT_SECONDS)["data"] == "sold_out"


def test_resp3_types(shared_cluster):
    sale = shared_cluster.create_sale(1)
    shared_cluster.claim_seat(sale, "a")
    wait_until(lambda: read_sale(shared_cluster, sale)["state"] == "sold_out", "the alarm fires")
    with connect_socket(shared_cluster, "resp_port") as connection:
        connection.sendall(encode_commands(
            shared_cluster, "HELLO 3", f"SUBSCRIBE soldout:{sale}", f"SALE.CLAIM {sale} b",
            f"SALE.GET {sale}", "QUIT"))
        replies = receive_until_closed(connection)
    assert b">3\r\n$9\r\nsubscribe\r\n" in replies and b"\r\n_\r\n%15\r\n" in replies


def test_client_that_leaves_makes_gaps(shared_cluster):
    sale = shared_cluster.create_sale(10)
    with connect_socket(shared_cluster, "resp_port") as connection:
        connection.sendall(encode_commands(shared_cluster, f"SALE.CLAIM {sale} a"))
        with connection.makefile("rb") as file:
            assert file.readline() + file.readline() == b"+OK\r\n:1\r\n"
        close_before_grant(shared_cluster, connection, f"SALE.CLAIM {sale} b\r\n".encode())
    wait_until(lambda: read_sale(shared_cluster, sale)["granted"] == 2, "the seat is granted")
    assert [seat["delivery"] for seat in list_seats(shared_cluster, sale)] == [
        "acknowledged", "gap"]


@pytest.mark.parametrize("data, cause", [
    (b"*x\r\n", b"invalid length"), (b"*1\r\n$99999999\r\n", b"too large"),
    (b"x" * 100_000, b"too large"), (b"GET / HTTP/1.1\r\nHost: test\r\n\r\n", b"http_port")],
    ids=["length", "bulk", "inline", "http"])
def test_malformed_input_gets_an_error_and_a_close(shared_cluster, data, cause):
    with connect_socket(shared_cluster, "resp_port") as connection:
        connection.sendall(encode_commands(shared_cluster) + data)
        assert cause in receive_until_closed(connection)
    assert connect_redis(shared_cluster).ping()


def test_idle_connections_and_a_client_that_never_reads_do_not_block_others(shared_cluster):
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    sale = shared_cluster.create_sale(10)
    with ExitStack() as stack:
        for port in ["http_port", "resp_port"] * 1000:
            stack.enter_context(connect_socket(shared_cluster, port))
        stalled_client = stack.enter_context(connect_socket(shared_cluster, "resp_port"))
        stalled_client.sendall(encode_commands(shared_cluster))
        stalled_client.settimeout(1)
        with pytest.raises(TimeoutError):
            for _ in range(1000):
                stalled_client.sendall((b"ECHO " + b"x" * 1000 + b"\r\n") * 1000)
        assert connect_redis(shared_cluster).execute_command("SALE.CLAIM", sale, "a") == 1
        status = shared_cluster.send_request("GET", "/v1/status").body
        assert status["client_connections"] > 2000
