"""The count, the filter and the times of voided seats, and lookups and voids over RESP."""

import csv
import json

import pytest
import redis

from api_clients import connect_redis, format_future_time, list_seats, read_sale


def execute_for_map(connection, *command):
    fields = connection.execute_command(*command)
    return dict(zip(fields[::2], fields[1::2]))


@pytest.mark.parametrize("settings", [{}, {"hold_seconds": 3600, "waitlist_capacity": 0}],
                         ids=["plain", "holds"])
def test_voided_seats_are_counted_filtered_and_timed(shared_cluster, settings):
    cluster = shared_cluster
    sale = cluster.create_sale(8, max_quantity=3, **settings)
    for key in "abc":
        cluster.claim_seat(sale, key, body={"quantity": 3})
    start_time = format_future_time(-2)
    for key in ("a", "c", "without-seat"):
        cluster.run_command("sale", "void", sale, key)
    assert read_sale(cluster, sale)["voided"] == 5
    rows = list_seats(cluster, sale, "status=voided&limit=2")
    assert [row["seat"] for row in rows] == [1, 2, 3, 7, 8]
    assert start_time < rows[0]["voided_at"] < rows[-1]["voided_at"] < format_future_time(2)
    assert list_seats(cluster, sale, "status=voided&gaps=true") == []

    cluster.run_command("sale", "void", sale, "a")
    assert [row for row in list_seats(cluster, sale) if "voided_at" in row] == rows
    command = ("sale", "export", sale, "--status", "voided")
    lines = cluster.run_command(*command, "--json").stdout.splitlines()
    assert list(map(json.loads, lines)) == rows
    assert [row["voided_at"] for row in csv.DictReader(
        cluster.run_command(*command).stdout.splitlines())] == [row["voided_at"] for row in rows]


def test_resp_voids_and_looks_up_keys(shared_cluster):
    sale = shared_cluster.create_sale(5)
    claim = shared_cluster.claim_seat(sale, "a").body
    admin, auditor = (connect_redis(shared_cluster, role) for role in ("admin", "auditor"))
    assert execute_for_map(auditor, "SALE.LOOKUP", sale, "a") == claim
    with pytest.raises(redis.exceptions.NoPermissionError):
        auditor.execute_command("SALE.VOID", sale, "a")
    assert execute_for_map(admin, "SALE.VOID", sale, "a") == claim | {"key": "a", "voided": 1}
    assert execute_for_map(admin, "SALE.VOID", sale, "b")["seat"] is None
    with pytest.raises(redis.ResponseError, match="VOIDED"):
        auditor.execute_command("SALE.LOOKUP", sale, "a")
    with pytest.raises(redis.ResponseError, match="NOSALE"):
        admin.execute_command("SALE.VOID", "missing", "a")
    assert execute_for_map(auditor, "SALE.GET", sale)["voided"] == 1
