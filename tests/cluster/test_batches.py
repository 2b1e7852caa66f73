"""Batch requests over HTTP and RESP against a real cluster."""

import time

import pytest

from api_clients import close_before_grant, connect_redis, connect_socket, read_sale
from local_cluster import wait_until


def send_batch(cluster, sale, action, keys, **fields):
    """Returns each key's outcome, with its seat or position as first_number.

    If `sale` is None, the field `sales` names one for each key.
    """
    prefix = "/v1" if sale is None else f"/v1/sales/{sale}"
    response = cluster.send_request("POST", f"{prefix}/batch/{action}", {"keys": keys, **fields},
                                    token="client")
    assert response.status == 200, response.body
    assert len(response.body["results"]) == len(keys)
    return [{**response.body["outcomes"][index], "first_number": number[0] if number else None}
            for index, *number in response.body["results"]]


def retry_batch(*arguments, **fields):
    def get_final_outcomes():
        outcomes = send_batch(*arguments, **fields)
        codes = {outcome["code"] for outcome in outcomes}
        return None if codes & {"unavailable", "overloaded"} else outcomes
    return wait_until(get_final_outcomes, "every key has a final outcome")


def retry_command(connection, *arguments):
    def get_final_replies():
        replies = connection.execute_command(*arguments)
        is_unknown = any(str(reply).startswith(("TRYAGAIN", "OVERLOADED")) for reply in replies)
        return None if is_unknown else replies
    return wait_until(get_final_replies, "every key has a final reply")


def test_batch_with_duplicate_keys_sells_out_in_the_middle(shared_cluster):
    sale = shared_cluster.create_sale(300)
    keys = [f"key-{index % 500}" for index in range(1000)]
    outcomes = retry_batch(shared_cluster, sale, "claim", keys)
    seats = shared_cluster.export_seats(sale)
    assert sorted(seats.values()) == list(range(1, 301))
    assert [(outcome["code"], outcome["first_number"]) for outcome in outcomes] == [
        ("granted" if key in seats else "sold_out", seats.get(key)) for key in keys]
    connection = connect_redis(shared_cluster, node_id="gateway-1")
    assert retry_command(connection, "SALE.MCLAIM", sale, *keys) == [seats.get(key) for key in keys]
    assert read_sale(shared_cluster, sale)["count"] == 300


@pytest.mark.parametrize("action", ["claim", "lookup"])
def test_every_key_of_a_batch_for_an_unknown_sale_is_refused(shared_cluster, action):
    outcomes = retry_batch(shared_cluster, "no-such-sale", action, ["a", "b", "a"])
    assert [outcome["code"] for outcome in outcomes] == ["unknown_sale"] * 3


def test_largest_batch_of_several_sales_matches_their_ledgers(shared_cluster):
    names = [shared_cluster.create_sale(capacity) for capacity in (100, 250, 1000)]
    sales = [[*names, "no-such-sale"][index % 4] for index in range(1000)]
    keys = [f"key-{index // 4}" for index in range(1000)]
    outcomes = retry_batch(shared_cluster, None, "claim", keys, sales=sales)
    seats = {sale: shared_cluster.export_seats(sale) for sale in names}
    assert [len(seats[sale]) for sale in names] == [100, 250, 250]
    assert [(outcome["code"], outcome["first_number"]) for outcome in outcomes] == [
        ("unknown_sale", None) if sale not in seats else
        ("granted" if key in seats[sale] else "sold_out", seats[sale].get(key))
        for sale, key in zip(sales, keys)]


def test_batches_mix_sales_with_and_without_holds(shared_cluster):
    held = shared_cluster.create_sale(5, max_quantity=2, hold_seconds=3600, waitlist_capacity=0)
    plain = shared_cluster.create_sale(5)
    connection = connect_redis(shared_cluster)
    [_, quantity, expires_at], plain_grant, refusal = retry_command(
        connection, "SALES.MCLAIM", held, "a", 2, plain, "a", 1, plain, "b", 2)
    assert (quantity, plain_grant, refusal[:3]) == (2, [1, 1], "ERR")
    batch = {"keys": ["a", "a"], "sales": [held, plain]}
    confirmations = retry_batch(shared_cluster, None, "confirm", **batch,
                                expires_at=[expires_at] * 2)
    assert [outcome["code"] for outcome in confirmations] == ["ok", "no_holds"]
    lookups = retry_batch(shared_cluster, None, "lookup", **batch)
    assert [(outcome.get("status"), outcome["quantity"]) for outcome in lookups] == [
        ("confirmed", 2), (None, 1)]
    assert retry_command(connection, "SALES.MLOOKUP", held, "a", plain, "a") == [
        connection.execute_command("SALE.LOOKUP", sale, "a") for sale in (held, plain)]
    releases = retry_command(connection, "SALES.MRELEASE", held, "a", plain, "a")
    assert [reply.split()[0] for reply in releases] == ["CONFIRMED", "ERR"]


def test_http_batches_confirm_release_and_look_up(shared_cluster):
    sale = shared_cluster.create_sale(3, max_quantity=2, hold_seconds=3600, waitlist_capacity=1)
    holds = retry_batch(shared_cluster, sale, "claim", ["a", "b"], quantities=[2, 1])
    [entry] = retry_batch(shared_cluster, sale, "claim", ["c"])
    assert (entry["code"], entry["first_number"]) == ("waitlisted", 1)
    confirmed, mismatch = retry_batch(shared_cluster, sale, "confirm", ["a", "b"],
                                      expires_at=[holds[0]["expires_at"], holds[1]["granted_at"]])
    assert (confirmed["status"], confirmed["quantity"]) == ("confirmed", 2)
    assert (confirmed["number"], confirmed["first_number"]) == ("seat", holds[0]["first_number"])
    assert mismatch["code"] == "hold_mismatch"
    releases = retry_batch(shared_cluster, sale, "release", ["a", "b", "b", "d"])
    assert [outcome["code"] for outcome in releases] == ["confirmed", "ok", "ok", "no_seat"]
    wait_until(lambda: retry_batch(shared_cluster, sale, "lookup", ["c"])[0]["seats"]
               == [holds[1]["first_number"]], "the released seat is offered")


@pytest.mark.parametrize("command", ["CLAIM", "CLAIMN", "CONFIRM", "RELEASE", "LOOKUP"])
def test_resp_element_equals_the_reply_of_the_single_command(shared_cluster, command):
    sale = shared_cluster.create_sale(5, hold_seconds=3600, waitlist_capacity=0)
    connection = connect_redis(shared_cluster, "admin")
    [[_, _, expires_at]] = retry_command(connection, "SALE.MCLAIMN", sale, "a", 1)
    connection.execute_command("SALE.VOID", sale, "b")
    value = {"CLAIMN": [1], "CONFIRM": [expires_at]}.get(command, [])
    assert retry_command(connection, f"SALE.M{command}", sale, "a", *value, "b", *value) == [
        connection.execute_command(f"SALE.{command}", sale, "a", *value),
        "VOIDED the key is voided"]


def test_failed_shard_does_not_delay_the_seats_of_the_other(cluster):
    sale = cluster.create_sale(1000)
    keys = [f"key-{index}" for index in range(100)]
    retry_batch(cluster, sale, "lookup", keys)
    with cluster.pause_nodes("shard-1-0", "shard-1-1", "shard-1-2"):
        outcomes = send_batch(cluster, sale, "claim", keys)
    assert {outcome["code"] for outcome in outcomes} == {"granted", "unavailable"}
    retried = retry_batch(cluster, sale, "claim", keys)
    assert sorted(outcome["first_number"] for outcome in retried) == list(range(1, 101))
    assert all(old == new for old, new in zip(outcomes, retried) if old["code"] == "granted")
    assert read_sale(cluster, sale)["count"] == 100


def test_batch_does_not_wait_for_a_shard_with_an_outage(cluster):
    sale = cluster.create_sale(1000)
    keys = [f"key-{index}" for index in range(100)]

    def is_reply_before_batch_timeout():
        start_time = time.monotonic()
        codes = {outcome["code"] for outcome in send_batch(cluster, sale, "claim", keys)}
        return codes == {"granted", "unavailable"} and time.monotonic() - start_time < 0.24

    with cluster.pause_nodes("shard-1-0", "shard-1-1", "shard-1-2"):
        wait_until(is_reply_before_batch_timeout, "a batch replies before its timeout")


@pytest.mark.parametrize("action", ["claim", "lookup"])
def test_only_a_single_request_waits_for_a_shard_with_an_outage(cluster, action):
    sale = cluster.create_sale(1000)
    keys = [f"key-{index}" for index in range(40)]
    retry_batch(cluster, sale, "claim", keys)

    def is_refused_without_delay(key):
        start_time = time.monotonic()
        [outcome] = send_batch(cluster, sale, action, [key])
        return outcome["code"] == "unavailable" and time.monotonic() - start_time < 0.5

    connection = connect_socket(cluster, "resp_port")
    with connection, connection.makefile("rb") as replies:
        connection.sendall(f"AUTH {cluster.read_token('client')}\n".encode())
        assert replies.readline() == b"+OK\r\n"
        with cluster.pause_nodes("shard-1-0", "shard-1-1", "shard-1-2"):
            key = wait_until(lambda: next(filter(is_refused_without_delay, keys), None),
                             "a batch of one key does not wait")
            start_time = time.monotonic()
            connection.sendall(f"SALE.{action.upper()} {sale} {key}\n".encode())
            assert replies.readline().startswith(b"-TRYAGAIN")
            assert time.monotonic() - start_time > 0.5


def test_seats_of_a_client_that_leaves_are_gaps_until_its_retry(cluster):
    sale = cluster.create_sale(10)
    cluster.claim_seat(sale, "first")
    close_before_grant(cluster, connect_socket(cluster, "resp_port"),
                       f"AUTH {cluster.read_token('client')}\nSALE.MCLAIM {sale} a b c\n".encode())
    wait_until(lambda: read_sale(cluster, sale)["gaps"] > 0, "the batch has left gaps")
    retry_batch(cluster, sale, "claim", ["a", "b", "c"])
    reading = read_sale(cluster, sale)
    assert (reading["count"], reading["gaps"]) == (4, 0)
