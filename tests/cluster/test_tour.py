"""A tour of 36 sales with holds, run with examples/checkout.py as docs/integration.md says."""

import http.client
import json
import random
import runpy
import threading
from concurrent.futures import ThreadPoolExecutor

from api_clients import format_future_time, get_error, read_sale
from local_cluster import REPOSITORY, TIMEOUT_SECONDS, wait_until

Order = runpy.run_path(str(REPOSITORY / "examples/checkout.py"))["Order"]

CAPACITIES = {f"tour:{date:02}:{tier}": capacity for date in range(1, 13)
              for tier, capacity in {"vip": 5, "floor": 10, "balcony": 15}.items()}
# 15% of the payments fail. Those orders release their seats or let them expire.
PAYMENT_WEIGHTS = {"pay": 85, "release": 10, "abandon": 5}


class Customer:
    """One order and its record in the order database."""

    def __init__(self, order, generator):
        self.order = order
        self.quantity = generator.choice([1, 1, 2])
        self.action, = generator.choices(list(PAYMENT_WEIGHTS), PAYMENT_WEIGHTS.values())
        # Set while the order is on the waitlist and its offer has not been looked up.
        self.positions = None
        self.tickets = []

    def claim_seats(self):
        claim = self.order.claim_seats(self.quantity)
        if "position" in claim:
            self.positions = range(claim["position"], claim["position"] + claim["quantity"])
        elif "seat" in claim:
            self.settle_payment(claim["expires_at"])
        else:
            assert claim["code"] in ("sold_out", "expired"), claim

    def take_offer(self):
        self.positions = None
        offer = self.order.look_up_claim()
        assert offer["status"] in ("offered", "expired"), offer
        self.settle_payment(offer["expires_at"])

    def settle_payment(self, expires_at):
        if self.action == "release":
            assert self.order.release_seats()["status"] in ("released", "expired")
        elif self.action == "pay":
            reply = self.order.confirm_seats(expires_at)
            if reply.get("code") != "expired":
                assert reply["status"] == "confirmed", reply
                self.tickets = reply["seats"]


def schedule_sales(cluster):
    def send_settings(method, sale, **settings):
        response = cluster.send_with_retries(method, f"/v1/sales/{sale}", settings)
        assert response.body["state"] == "scheduled", response.body

    mistyped_sale = "tour:03:vip"
    for sale, capacity in (CAPACITIES | {mistyped_sale: 5000}).items():
        send_settings("PUT", sale, capacity=capacity, max_quantity=2, hold_seconds=2,
                      waitlist_capacity=CAPACITIES[sale], opens_at=format_future_time(3600))
    assert get_error(cluster.claim_seat(mistyped_sale, "early")) == (409, "not_open")
    cluster.run_command("sale", "edit", mistyped_sale, "--capacity", CAPACITIES[mistyped_sale])
    for sale in CAPACITIES:
        send_settings("PATCH", sale, opens_at=format_future_time(2))


def follow_feed(cluster, sales):
    """Merges each event's data into `sales` until all are deleted. Reconnects if a stream ends."""
    while True:
        connection = http.client.HTTPConnection(*cluster.get_address(), timeout=TIMEOUT_SECONDS)
        connection.request("GET", "/v1/events?prefix=tour:",
                           headers={"Authorization": f"Bearer {cluster.read_token('client')}"})
        for line in connection.getresponse():
            if line.startswith(b"data: ") and (data := json.loads(line.removeprefix(b"data: "))):
                sales[data["sale"]].update(data)
                if all(sale.get("state") == "deleted" for sale in sales.values()):
                    return


def kill_leaders(cluster):
    leaders = {node["role"]: node["id"] for node in cluster.run_json_command("status")["nodes"]
               if node.get("raft_state") == "leader"}
    cluster.kill_nodes(leaders["root"], leaders["shard"])


def list_waiting_customers(customers):
    return sorted((customer for customer in customers if customer.positions),
                  key=lambda customer: customer.positions.start)


def is_sale_settled(customers, reading):
    """Returns whether no hold is open and no returned seat can still be offered."""
    waiting = list_waiting_customers(customers)
    return (reading["held"] == reading["offered"] == 0
            and reading["waiting"] == sum(len(customer.positions) for customer in waiting)
            and (not waiting or reading["returned"] == 0))


def reconcile_sale(cluster, sale, customers):
    def export_rows(subcommand):
        output = cluster.run_command("sale", subcommand, sale, "--format", "jsonl", "--token-file",
                                     cluster.secrets_directory / "auditor.token").stdout
        return [json.loads(line) for line in output.splitlines()]

    reading = cluster.send_with_retries("POST", f"/v1/sales/{sale}/close").body
    rows, positions = export_rows("export"), export_rows("waitlist")
    tickets = sorted((seat, customer.order.key) for customer in customers
                     for seat in customer.tickets)
    assert len(dict(tickets)) == len(tickets) == reading["confirmed"]
    assert [(row["seat"], row["key"]) for row in rows
            if row["status"] not in ("released", "expired")] == tickets
    assert [row["seat"] for row in rows if row["position"] is None] == list(
        range(1, CAPACITIES[sale] + 1))
    assert min(row["granted_at"] for row in rows) >= reading["opens_at"]
    assert reading["confirmed"] + reading["returned"] == reading["granted"] == CAPACITIES[sale]
    for status in ("released", "expired"):
        assert reading[status] == sum(row["status"] == status for row in rows)
    assert reading["positions"] == len(positions) == CAPACITIES[sale]
    waiting_positions = [row["position"] for row in positions if row["status"] == "waiting"]
    assert waiting_positions == [position for customer in list_waiting_customers(customers)
                                 for position in customer.positions]
    assert all(row["position"] < position for row in rows if row["position"]
               for position in waiting_positions)
    return reading


def test_tour_resells_unpaid_seats_across_a_failover(cluster):
    generator = random.Random(1)
    urls = ["http://{}:{}".format(*cluster.get_address(node_id))
            for node_id in cluster.list_nodes("gateway")]
    customers = {
        sale: [Customer(Order(urls, cluster.read_token("client"), sale, f"order-{index}"),
                        generator) for index in range(2 * capacity)]
        for sale, capacity in CAPACITIES.items()}
    feed = {sale: {} for sale in CAPACITIES}
    threading.Thread(target=follow_feed, args=(cluster, feed), daemon=True).start()

    def wait_for_feed(**fields):
        wait_until(lambda: all(sale.items() >= fields.items() for sale in feed.values()),
                   f"the feed shows {fields} for every sale")

    schedule_sales(cluster)
    wait_for_feed(state="open")
    assert {sale: feed[sale]["remaining"] for sale in feed} == CAPACITIES

    with ThreadPoolExecutor(16) as executor:
        arrivals = [customer for sale in CAPACITIES for customer in customers[sale]]
        generator.shuffle(arrivals)
        early_count = len(arrivals) // 5
        list(executor.map(Customer.claim_seats, arrivals[:early_count]))
        remaining = {sale: read_sale(cluster, sale)["remaining"] for sale in CAPACITIES}
        wait_until(lambda: all(feed[sale]["remaining"] == remaining[sale] for sale in feed),
                   "the feed shows the remaining seats")
        claims = executor.map(Customer.claim_seats, arrivals[early_count:])
        kill_leaders(cluster)
        list(claims)
        wait_for_feed(state="sold_out", remaining=0)

        unsettled_sales = set(CAPACITIES)

        def take_offers():
            offered = [customer for sale in unsettled_sales
                       for customer in list_waiting_customers(customers[sale])
                       if customer.positions[-1] <= feed[sale].get("through_position", 0)]
            list(executor.map(Customer.take_offer, offered))
            unsettled_sales.difference_update([
                sale for sale in unsettled_sales
                if is_sale_settled(customers[sale], read_sale(cluster, sale))])
            return not unsettled_sales
        wait_until(take_offers, "every returned seat has been offered")

    refusal = cluster.run_command("sale", "delete", "tour:01:vip", check=False)
    assert refusal.returncode == 1 and "`sale close`" in refusal.stderr
    readings = [reconcile_sale(cluster, sale, customers[sale]) for sale in CAPACITIES]
    for field in ("released", "expired", "through_position"):
        assert any(reading[field] for reading in readings), field

    for sale in CAPACITIES:
        cluster.run_command("sale", "delete", sale)
    wait_for_feed(state="deleted")
    assert cluster.send_with_retries("GET", "/v1/sales").body == {"sales": []}
