"""A sale grants exactly its capacity, and a key keeps its outcome."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from local_cluster import wait_until

MAX_REQUEST_CLAIM_COUNT = 8192


@pytest.mark.parametrize("capacity", [1, 2, MAX_REQUEST_CLAIM_COUNT - 1, MAX_REQUEST_CLAIM_COUNT,
                                      MAX_REQUEST_CLAIM_COUNT + 1])
def test_capacity_is_sold_exactly(shared_cluster, capacity):
    sale = shared_cluster.create_sale(capacity)
    outcomes = shared_cluster.claim_seats(sale, [f"key-{index}" for index in range(capacity + 100)])

    seats = {key: seat for key, seat in outcomes.items() if seat is not None}
    assert sorted(seats.values()) == list(range(1, capacity + 1))
    assert shared_cluster.export_seats(sale) == seats
    wait_until(lambda: shared_cluster.run_json_command("sale", "show", sale)["state"] == "sold_out",
               "the alarm has fired")
    read = shared_cluster.run_json_command("sale", "show", sale)
    assert (read["granted"], read["count"], read["remaining"]) == (capacity, capacity, 0)


def test_last_seat_has_one_winner_among_all_gateways(plan_cluster):
    cluster = plan_cluster("--combiners", "3,2", gateways=8)
    cluster.start_cluster()
    gateways = cluster.list_nodes("gateway")
    barrier = threading.Barrier(len(gateways))

    def claim_last_seat(gateway):
        barrier.wait()
        return cluster.claim_seat(sale, f"key-{gateway}", gateway)

    for _ in range(20):
        sale = cluster.create_sale(2)
        assert cluster.claim_seat(sale, "first").body["seat"] == 1
        with ThreadPoolExecutor(len(gateways)) as executor:
            responses = list(executor.map(claim_last_seat, gateways))
        assert [response.body["seat"] for response in responses if response.status == 200] == [2]
        codes = [response.body["code"] for response in responses if response.status != 200]
        assert codes == ["sold_out"] * (len(gateways) - 1)


def test_retry_returns_the_same_seat_through_every_gateway_and_after_restart(cluster):
    sale = cluster.create_sale(3)
    grants = {"first": cluster.claim_seat(sale, "first").body}

    def check_retries():
        for gateway in cluster.list_nodes("gateway"):
            assert {key: cluster.claim_seat(sale, key, gateway).body for key in grants} == grants

    check_retries()
    grants |= {key: cluster.claim_seat(sale, key).body for key in ("second", "third")}
    assert [grant["seat"] for grant in grants.values()] == [1, 2, 3]
    assert cluster.claim_seat(sale, "late").body["code"] == "sold_out"
    check_retries()

    cluster.kill_nodes()
    cluster.start_nodes(*cluster.nodes)
    cluster.wait_until_healthy()
    check_retries()
    for key in ("late", "new"):
        assert cluster.claim_seat(sale, key, "gateway-1").body["code"] == "sold_out"
