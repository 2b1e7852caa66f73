"""A checkout that gives up voids its key with the client token."""

import pytest
import redis

from api_clients import get_error
from test_holds import LONG_HOLD_SECONDS, change_hold, look_up_key, wait_for_status


def void_key(cluster, sale, key):
    return cluster.send_with_retries("POST", f"/v1/sales/{sale}/claims/{key}/void", token="client")


def test_client_voids_every_key_but_a_confirmed_one(shared_cluster):
    cluster = shared_cluster
    sale = cluster.create_sale(2, hold_seconds=LONG_HOLD_SECONDS, waitlist_capacity=5)
    claims = {key: cluster.claim_seat(sale, key).body for key in ("paid", "held", "left", "next")}
    change_hold(cluster, sale, "paid", "confirm", expires_at=claims["paid"]["expires_at"])
    assert get_error(void_key(cluster, sale, "paid")) == (409, "confirmed")
    assert look_up_key(cluster, sale, "paid").body["status"] == "confirmed"
    for key, seat in (("left", None), ("held", 2), ("held", 2), ("unknown", None)):
        assert void_key(cluster, sale, key).body["seat"] == seat
        assert get_error(cluster.claim_seat(sale, key)) == (410, "voided")
    assert wait_for_status(cluster, sale, "next", "offered")["seats"] == [2]
    assert cluster.run_json_command("sale", "void", sale, "next", "--token-file",
                                    cluster.secrets_directory / "client.token")["voided"]
    assert change_hold(cluster, sale, "paid", "void").status == 200
    assert void_key(cluster, sale, "paid").status == 200


def test_seat_of_a_sale_without_holds_counts_as_confirmed(shared_cluster):
    sale = shared_cluster.create_sale(5)
    with shared_cluster.connect_redis() as connection:
        assert connection.execute_command("SALE.CLAIM", sale, "winner") == 1
        with pytest.raises(redis.ResponseError, match="^CONFIRMED"):
            connection.execute_command("SALE.VOID", sale, "winner")
        assert connection.execute_command("SALE.CLAIM", sale, "winner") == 1
        connection.execute_command("SALE.VOID", sale, "unknown")
        with pytest.raises(redis.ResponseError, match="^VOIDED"):
            connection.execute_command("SALE.CLAIM", sale, "unknown")
