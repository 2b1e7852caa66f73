"""Claims in a tour through each interface: the key's tag, the options and best available."""

import json
import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pytest
import redis

from api_clients import connect_redis, get_error, read_sale, read_status
from local_cluster import Cluster, Response, wait_until
from tour_clients import create_tour


def execute_command(connection: redis.Redis, *arguments: Any) -> Any:
    """Returns the reply, or an error's text. Retries while the outcome is unknown."""
    def get_final_reply() -> list[Any]:
        try:
            reply = connection.execute_command(*arguments)
        except redis.ResponseError as error:
            reply = str(error)
        return [] if "TRYAGAIN" in str(reply) or "OVERLOADED" in str(reply) else [reply]
    return wait_until(get_final_reply, f"{arguments} has a final reply")[0]


def test_http(shared_cluster: Cluster) -> None:
    tour = create_tour(shared_cluster, 3, 4)
    first, second = tour.sales
    assert get_error(shared_cluster.claim_seat(first, "ann")) == (400, "invalid_request")
    assert get_error(tour.send_request("claims", "ann")) == (400, "invalid_request")
    assert tour.send_request("claims", "{ann}1", quantity=2).body["sale"] == first
    grant = tour.send_request("claims", "{ann}2", quantity=2, min_quantity=2).body
    assert (grant["sale"], grant["seat"], grant["quantity"]) == (second, 1, 2)
    for node_id in shared_cluster.list_nodes("gateway"):
        assert tour.send_request("claims", "{ann}2", node_id, quantity=2,
                                 min_quantity=2).body == grant
        assert get_error(tour.send_request("claims", "{ann}3", node_id)) == (409, "customer_limit")
    assert get_error(shared_cluster.claim_seat(first, "{bob}1")) == (410, "sold_out")
    assert shared_cluster.claim_seat(first, "{bob}2", body={"waitlist": True}).status == 202

    voided = tour.send_request("void", "{ann}2").body
    assert (voided["sale"], voided["seat"], voided["quantity"]) == (second, 1, 2)
    assert tour.send_request("void", "{ann}4").body["sale"] is None
    assert get_error(tour.send_request("claims", "{ann}4")) == (410, "voided")
    assert tour.send_request("claims", "{ann}3").body["sale"] == second


def test_options_outside_a_tour(shared_cluster: Cluster) -> None:
    plain = shared_cluster.create_sale(3, max_quantity=2)
    assert get_error(shared_cluster.claim_seat(
        plain, "a", body={"quantity": 2, "min_quantity": 2})) == (409, "no_holds")
    sale = shared_cluster.create_sale(1, hold_seconds=600, waitlist_capacity=10)
    assert shared_cluster.claim_seat(sale, "a").status == 200
    assert get_error(shared_cluster.claim_seat(sale, "b", body={"waitlist": False})) == (
        410, "sold_out")
    assert shared_cluster.claim_seat(sale, "c").status == 202


def test_resp(shared_cluster: Cluster) -> None:
    tour = create_tour(shared_cluster, 3, 4)
    first, second = tour.sales
    sale_list = tour.format_list()
    with connect_redis(shared_cluster) as connection:
        def execute(*arguments: Any) -> Any:
            return execute_command(connection, *arguments)

        assert "{customer}" in execute("SALE.LOOKUP", first, "ann")
        assert execute("TOUR.CLAIM", sale_list, "{ann}1", 2)[:3] == [first, 1, 2]
        assert execute("SALE.CLAIMN", first, "{ann}2", 2, "MINQUANTITY", 2) is None
        assert execute("TOUR.CLAIM", sale_list, "{ann}2", 2, "MINQUANTITY", 2)[:3] == [second, 1, 2]
        assert execute("TOUR.CLAIM", sale_list, "{ann}3", 1).startswith("CUSTOMERLIMIT")
        grant, refusal, position, limit = execute(
            "SALES.MCLAIMX", sale_list, "{bob}1", 1, 1, "default", first, "{bob}2", 1, 1, 0,
            first, "{bob}3", 1, 1, 1, second, "{ann}4", 1, 1, 0)
        assert (grant[:3], refusal) == ([second, 3, 1], None)
        assert position.startswith("WAITLISTED") and limit.startswith("CUSTOMERLIMIT")
        assert execute("TOUR.VOID", sale_list, "{bob}1")[:2] == ["sale", second]


def test_command_line(shared_cluster: Cluster) -> None:
    tour = create_tour(shared_cluster, 1, 2)

    def run_command(*arguments: Any) -> dict[str, Any]:
        return json.loads(shared_cluster.run_command("sale", *arguments, "--json").stdout)

    key = '{ann}"1"'
    options = ("--quantity", 2, "--min-quantity", 2)
    assert run_command("claim", tour.format_list(), key, *options)["sale"] == tour.sales[1]
    assert "position" in run_command("claim", tour.sales[1], "{bob}1", "--waitlist")
    refusal = shared_cluster.run_command("sale", "claim", tour.format_list(), "{bob}2", check=False)
    assert refusal.returncode == 1 and "sold_out" in refusal.stderr
    assert run_command("void", tour.format_list(), key)["sale"] == tour.sales[1]


def test_concurrent_attempts_through_every_gateway_agree(shared_cluster: Cluster) -> None:
    tour = create_tour(shared_cluster, 7, 7, 7, 7)
    keys = [f"{{fan-{index % 8}}}{index}" for index in range(40)]
    gateways = shared_cluster.list_nodes("gateway")

    def claim_seats(key: str, node_id: str) -> Response:
        return tour.send_request("claims", key, node_id, quantity=2, min_quantity=2)

    with ThreadPoolExecutor(24) as executor:
        replies = {key: [executor.submit(claim_seats, key, node_id) for node_id in gateways]
                   for key in keys}
    grants = {key: {(reply.result().body["sale"], reply.result().body["seat"])
                    for reply in attempts if reply.result().status == 200}
              for key, attempts in replies.items()}
    assert all(len(seats) <= 1 for seats in grants.values())
    assert set().union(*grants.values()) == {(sale, seat) for sale in tour.sales
                                             for seat in (1, 3, 5)}
    winners = [key.split("}")[0] for key, seats in grants.items() if seats]
    assert len(winners) == 12 and max(map(winners.count, winners)) <= 2


def test_gateway_answers_for_sold_out_sales_without_the_shards(cluster: Cluster) -> None:
    tour = create_tour(cluster, 4, 4)
    for customer in "ab":
        assert tour.send_request("claims", f"{{{customer}}}1", quantity=4).status == 200

    def send_batch() -> list[dict[str, Any]]:
        """Returns the outcomes of new keys, which select every shard."""
        body = {"sales": [tour.format_list()] * 32,
                "keys": [f"{{{os.urandom(6).hex()}}}1" for _ in range(32)]}
        return cluster.send_with_retries("POST", "/v1/batch/claim", body).body["outcomes"]

    def is_batch_filtered() -> bool:
        count = read_status(cluster)["filtered_claims"]
        return (send_batch() == [{"code": "sold_out"}]
                and read_status(cluster)["filtered_claims"] >= count + 64)

    wait_until(is_batch_filtered, "the gateway has the filters of both sales")
    with cluster.pause_nodes(*cluster.list_nodes("shard")):
        wait_until(lambda: send_batch() == [{"code": "sold_out"}], "every key gets sold_out")


def test_waiting_room_admits_the_requested_number_in_order(shared_cluster: Cluster) -> None:
    """Follows docs/integration.md."""
    room = shared_cluster.create_sale(1, waitlist_capacity=1000)
    assert shared_cluster.claim_seat(room, "operator").status == 200
    fans = [f"fan-{index}" for index in range(5)]
    assert [shared_cluster.claim_seat(room, fan).body["position"] for fan in fans] == [
        1, 2, 3, 4, 5]
    shared_cluster.run_command("sale", "edit", room, "--capacity", 3)
    wait_until(lambda: read_sale(shared_cluster, room)["through_position"] == 2,
               "two fans are admitted")
    statuses = [shared_cluster.send_with_retries("GET", f"/v1/sales/{room}/claims/{fan}")
                .body["status"] for fan in fans]
    assert statuses == ["confirmed"] * 2 + ["waiting"] * 3


@pytest.mark.parametrize("protocol", ["resp", "http"])
@pytest.mark.parametrize("batch_size", [0, 50])
def test_generated_tour_passes_the_checker(shared_cluster: Cluster, tmp_path: Path, protocol: str,
                                           batch_size: int) -> None:
    scenario, history, report = tmp_path / "scenario.toml", tmp_path / "history", tmp_path / "json"
    scenario.write_text(f"""
        sales = {{count = 7, capacity = 101, max_quantity = 4, hold_seconds = 600}}
        checkout = {{release_fraction = 0.4, max_delay_ms = 50}}
        traffic = {{double_click_fraction = 0.2, leave_fraction = 0.05, max_key_bytes = 255}}
        retry = {{max_attempts = 32, deadline_ms = 60_000}}
        phase = [{{seconds = 1, rate = 1500}}]
        [generator]
        threads = 2
        max_lag_ms = 60_000
        protocol = "{protocol}"
        batch_size = {batch_size}
        [tour]
        max_per_customer = 4
        bot_fraction = 0.3
        bots = 5
        waitlist_fraction = 0.2
        min_quantity_fraction = 0.5
        best_available_fraction = 0.5
        list_size = 3
        """)
    shared_cluster.run_command("load", scenario, "--history", history,
                               "--set", "sales.waitlist_capacity=10000")
    shared_cluster.run_command("check", history, "--json", report, "--delete-sales")
    result = json.loads(report.read_text())["check"]
    assert result["limit_refusal_count"] > 0 and result["later_sale_grant_count"] > 0
