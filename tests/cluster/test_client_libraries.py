"""The conformance suite: each client library against a real cluster, with and without faults."""

import json
import os
import signal
import subprocess
import time
from contextlib import ExitStack, contextmanager

import pytest

from api_clients import format_future_time, list_seats, read_sale
from client_driver import (ABANDONED_CLAIMS_ID, install_go_driver, install_typescript_driver,
                           normalize_fields, start_driver)
from local_cluster import REPOSITORY, TIMEOUT_SECONDS, wait_until
from proxies import run_nginx
from tour_clients import create_tour

pytestmark = pytest.mark.usefixtures("build_clients")
SPECIAL_KEY = ' "a/b?c#d%2F\\<&>;+ '


def list_urls(cluster, scheme="http"):
    return ["{}://{}:{}".format(scheme, *cluster.get_address(node_id))
            for node_id in cluster.list_nodes("gateway")]


@pytest.fixture(scope="module", params=[install_go_driver, install_typescript_driver],
                ids=["go", "typescript"])
def driver_command(request, build_clients, tmp_path_factory):
    return request.param(tmp_path_factory.mktemp("shop"))


@pytest.fixture
def connect_client(driver_command):
    with ExitStack() as stack:
        yield lambda cluster, **settings: stack.enter_context(start_driver(driver_command, **{
            "gateways": list_urls(cluster), "token": cluster.read_token("client"), "ca": "",
            **settings}))


@pytest.fixture
def client(connect_client, shared_cluster):
    return connect_client(shared_cluster)


def fetch_key_state(cluster, sale, key):
    """Returns the reply of a single HTTP lookup in the form of a library's result."""
    body = cluster.send_with_retries("GET", f"/v1/sales/{sale}/claims/{key}").body
    return normalize_fields(body | {"sale": None})


def select_fields(message, *names):
    return [message.get(name) for name in names]


def test_tour(shared_cluster, client):
    tour = create_tour(shared_cluster, 3, 4)
    first, second = tour.sales

    def claim_best(key, **options):
        return client.run_call("claim_best", tour.name, key, sales=tour.sales, **options)

    assert claim_best("ann") == {"error": "invalid_request"}
    assert select_fields(claim_best("{ann}1", quantity=2), "sale", "seats") == [first, [1, 2]]
    assert client.run_call("claim_with", first, "{bob}1", quantity=2, min_quantity=2) == {
        "status": "sold_out"}
    grant = claim_best("{ann}2", quantity=2, min_quantity=2)
    assert select_fields(grant, "status", "sale", "seats") == ["granted", second, [1, 2]]
    assert claim_best("{ann}2", quantity=2, min_quantity=2) == grant
    # A call that a slow gateway made the library send twice has an unknown outcome.
    wait_until(lambda: claim_best("{ann}3") == {"status": "customer_limit"}, "the limit applies")
    assert client.run_call("claim_with", first, "{bob}2", waitlist=True)["status"] == "waitlisted"
    voided = client.run_call("void_all", tour.name, "{ann}2", sales=tour.sales)
    assert select_fields(voided, "status", "sale", "seats") == ["voided", second, [1, 2]]
    assert client.run_call("void_all", tour.name, "{ann}4", sales=tour.sales) == {
        "status": "voided"}
    assert claim_best("{ann}4") == {"status": "voided"}


def test_sale_without_holds(shared_cluster, client):
    sale = shared_cluster.create_sale(4, max_quantity=3, opens_at=format_future_time(3600))

    def is_refused():
        result = client.run_call("claim", sale, "a")
        # A call that a slow gateway made the library send twice has an unknown outcome.
        assert result in ({"status": "not_open"}, {"error": "unknown_outcome", "key": "a"})
        return "status" in result

    wait_until(is_refused, "the claim gets not_open")
    shared_cluster.run_command("sale", "open", sale)
    assert client.run_call("lookup", sale, "a") == {"status": "no_seat"}
    grant = client.run_call("claim", sale, "a", quantity=2)
    assert grant == fetch_key_state(shared_cluster, sale, "a") | {
        "status": "granted", "seat": 1, "seats": [1, 2]}
    assert client.run_call("claim", sale, "a", quantity=2) == grant
    assert client.run_call("lookup", sale, "a") == grant
    assert client.run_call("claim", sale, SPECIAL_KEY, quantity=3)["seats"] == [3, 4]
    assert [row["key"] for row in list_seats(shared_cluster, sale)] == 2 * ["a"] + 2 * [SPECIAL_KEY]
    assert client.run_call("claim", sale, "b") == {"status": "sold_out"}
    assert client.run_call("lookup", sale, "b") == {"status": "no_seat", "final": True}
    # A claim can get sold_out before the alarm, which changes the state between two reads.
    wait_until(lambda: read_sale(shared_cluster, sale)["state"] == "sold_out", "the alarm fires")
    assert client.run_call("read", sale) == normalize_fields(read_sale(shared_cluster, sale))


def test_sale_with_holds(shared_cluster, client):
    sale = shared_cluster.create_sale(3, max_quantity=2, hold_seconds=3600, waitlist_capacity=2)
    events = client.start_call("subscribe", sale)
    assert client.receive_message(events)["type"] == "open"
    expires_at = client.run_call("claim", sale, "paid")["expires_at"]
    assert client.run_call("lookup", sale, "paid") == fetch_key_state(shared_cluster, sale, "paid")
    assert client.run_call("confirm", sale, "paid", expires_at="2030-01-01T00:00:00Z") == {
        "status": "hold_mismatch"}
    confirmation = client.run_call("confirm", sale, "paid", expires_at=expires_at)
    assert select_fields(confirmation, "status", "seats") == ["confirmed", [1]]
    assert client.run_call("release", sale, "paid") == {"status": "confirmed"}

    expires_at = client.run_call("claim", sale, "unpaid", quantity=2)["expires_at"]
    assert client.receive_message(events)["type"] == "sold_out"
    entry = client.run_call("claim", sale, "next", quantity=2)
    assert select_fields(entry, "status", "position", "quantity", "seat") == [
        "waitlisted", 1, 2, None]
    assert client.run_call("lookup", sale, "next")["status"] == "waiting"
    assert client.run_call("release", sale, "unpaid")["status"] == "released"
    assert client.run_call("claim", sale, "unpaid", quantity=2) == {"status": "released"}
    assert client.run_call("confirm", sale, "unpaid", expires_at=expires_at) == {
        "status": "released"}

    assert select_fields(client.receive_message(events), "type", "through_position") == [
        "offered", 2]
    offer = client.run_call("lookup", sale, "next")
    assert offer == fetch_key_state(shared_cluster, sale, "next")
    confirmation = client.run_call("confirm", sale, "next", expires_at=offer["expires_at"])
    assert select_fields(confirmation, "status", "seats") == ["confirmed", [2, 3]]
    assert client.run_call("read", sale) == normalize_fields(read_sale(shared_cluster, sale))

    shared_cluster.run_command("sale", "close", sale)
    assert client.receive_message(events)["type"] == "closed"
    late_events = client.start_call("subscribe", sale)
    types = [client.receive_message(late_events)["type"] for _ in range(3)]
    assert [name for name in types if name != "offered"] == ["sold_out", "closed"]


def test_void(shared_cluster, client):
    sale = shared_cluster.create_sale(5, hold_seconds=3600, waitlist_capacity=0)
    client.run_call("claim", sale, SPECIAL_KEY)
    for key, seats in (SPECIAL_KEY, [1]), ("unclaimed", None):
        assert select_fields(client.run_call("void", sale, key), "status", "seats") == [
            "voided", seats]
        assert client.run_call("claim", sale, key) == {"status": "voided"}
    client.run_call("confirm", sale, "paid",
                    expires_at=client.run_call("claim", sale, "paid")["expires_at"])
    assert client.run_call("void", sale, "paid") == {"status": "confirmed"}


def test_void_of_a_key_with_dot_segments_passes_nginx(shared_cluster, connect_client, client,
                                                      tmp_path):
    address, key = (shared_cluster.host, 5082), "../../../../../x" + SPECIAL_KEY
    directives = f"""server {{
        listen {address[0]}:{address[1]};
        location / {{ proxy_pass {list_urls(shared_cluster)[0]}; }}
    }}"""
    sale = shared_cluster.create_sale(1)
    with run_nginx(directives, address, tmp_path):
        proxied_client = connect_client(shared_cluster, gateways=["http://{}:{}".format(*address)])
        assert proxied_client.run_call("void", sale, key) == {"status": "voided"}
    assert client.run_call("claim", sale, key) == {"status": "voided"}


def test_void_without_holds_keeps_a_granted_seat(shared_cluster, connect_client, client):
    sale = shared_cluster.create_sale(5, first_seat=101)
    grant = client.run_call("claim", sale, "a")
    assert client.run_call("void", sale, "a") == {"status": "confirmed"}
    assert client.run_call("claim", sale, "a") == grant
    assert client.run_call("void", sale, "unclaimed") == {"status": "voided"}
    admin = connect_client(shared_cluster, token=shared_cluster.read_token("admin"))
    assert select_fields(admin.run_call("void", sale, "a"), "status", "seats") == ["voided", [101]]


def test_partial_offer_of_added_seats(shared_cluster, client):
    sale = shared_cluster.create_sale(1, max_quantity=3, hold_seconds=3600, waitlist_capacity=3)
    client.run_call("claim", sale, "first")
    assert client.run_call("claim", sale, "group", quantity=3)["status"] == "waitlisted"
    shared_cluster.send_with_retries("PATCH", f"/v1/sales/{sale}",
                                     {"capacity": 3, "hold_seconds": 1})
    wait_until(lambda: client.run_call("lookup", sale, "group")["status"] != "waiting", "the offer")
    assert select_fields(client.run_call("lookup", sale, "group"), "quantity", "seats") == [
        2, [2, 3]]
    assert client.run_call("read", sale)["added"] == 2


def test_subscriber_learns_of_a_resumption_during_its_outage(shared_cluster, connect_client):
    client = connect_client(shared_cluster, gateways=list_urls(shared_cluster)[2:])
    sale = shared_cluster.create_sale(1, hold_seconds=3600, waitlist_capacity=1)
    client.run_call("claim", sale, "a")
    wait_until(lambda: client.run_call("read", sale)["state"] == "sold_out", "the sell-out")
    events = client.start_call("subscribe", sale)
    wait_until(lambda: client.receive_message(events)["type"] == "sold_out", "the alarm arrives")
    shared_cluster.send_with_retries("POST", f"/v1/sales/{sale}/pause")
    assert client.receive_message(events)["type"] == "holds_paused"
    with kill_and_restart(shared_cluster, "gateway-2"):
        shared_cluster.send_with_retries("POST", f"/v1/sales/{sale}/resume")
    assert client.receive_message(events)["type"] == "holds_resumed"
    shared_cluster.wait_until_healthy()


def test_subscriber_gets_the_alarm_of_a_sale_deleted_during_its_outage(shared_cluster,
                                                                       connect_client):
    client = connect_client(shared_cluster, gateways=list_urls(shared_cluster)[2:])
    sale = shared_cluster.create_sale(1)
    events = client.start_call("subscribe", sale)
    assert client.receive_message(events)["type"] == "open"
    with kill_and_restart(shared_cluster, "gateway-2"):
        shared_cluster.claim_seat(sale, "a")
        wait_until(lambda: read_sale(shared_cluster, sale)["state"] == "sold_out", "the sell-out")
        shared_cluster.send_with_retries("DELETE", f"/v1/sales/{sale}")
    assert [client.receive_message(events).get("type") for _ in range(3)] == [
        "sold_out", "deleted", None]
    assert client.run_call("subscribe", sale) == {"error": "unknown_sale"}
    shared_cluster.wait_until_healthy()


def test_refusals_affect_only_their_own_calls(shared_cluster, client):
    sale = shared_cluster.create_sale(100, max_quantity=2)
    client.run_call("claim", sale, "a")
    calls = [(client.start_call(operation, *arguments, quantity=quantity),
              (operation, *arguments), expected_error)
             for _ in range(20) for operation, *arguments, quantity, expected_error in [
                 ("claim", sale, "a", 2, "key_reused"), ("claim", sale, "b", 3, "invalid_request"),
                 ("claim", sale, "é", 1, "invalid_request"), ("claim", sale, "c", 2, None),
                 ("release", sale, "a", 1, "no_holds"), ("claim", "none", "a", 1, "unknown_sale"),
                 ("read", "none", 1, "unknown_sale"), ("subscribe", "none", 1, "unknown_sale")]]
    for command_id, call, expected_error in calls:
        error = client.receive_message(command_id).get("error")
        # These two refusals are not final, so a call that has sent a copy cannot return them.
        if call in (("release", sale, "a"), ("claim", "none", "a")) and error == "unknown_outcome":
            error = wait_until(lambda: {client.run_call(*call)["error"]} - {"unknown_outcome"},
                               "a call needs no copy").pop()
        assert error == expected_error
    assert read_sale(shared_cluster, sale)["granted"] == 3


def test_calls_of_many_sales_get_their_own_results(shared_cluster, client):
    sales = [shared_cluster.create_sale(3, first_seat=100 * index + 1, hold_seconds=3600,
                                        waitlist_capacity=0) for index in range(10)]
    claims = [(sale, key, client.start_call("claim", sale, key))
              for key in "abcd" for sale in sales]
    results = {(sale, key): client.receive_message(call) for sale, key, call in claims}
    for index, sale in enumerate(sales):
        assert sorted(results[sale, key].get("seat", 0) for key in "abcd") == [
            0, *range(100 * index + 1, 100 * index + 4)]
    grants = {claim: result for claim, result in results.items() if "seat" in result}
    for operation, status in [("lookup", "held"), ("confirm", "confirmed"),
                              ("release", "confirmed")]:
        calls = {claim: client.start_call(operation, *claim, expires_at=grant["expires_at"])
                 for claim, grant in grants.items()}
        for claim, call in calls.items():
            result = client.receive_message(call)
            assert result["status"] == status
            assert operation == "release" or result["seat"] == grants[claim]["seat"]


def test_feed_and_deletion(shared_cluster, client):
    sale = shared_cluster.create_sale(2)
    feed, events = client.start_call("feed", sale), client.start_call("subscribe", sale)
    assert select_fields(client.receive_message(feed), "type", "sale", "remaining") == [
        "open", sale, 2]
    assert client.receive_message(feed) == {"type": "synchronized"}
    assert client.receive_message(events)["type"] == "open"
    client.run_call("claim", sale, "a")
    assert select_fields(client.receive_message(feed), "type", "remaining") == ["remaining", 1]
    shared_cluster.run_command("sale", "close", sale)
    assert client.receive_message(events)["type"] == "closed"
    assert client.run_call("claim", sale, "b") == {"status": "closed"}
    shared_cluster.send_with_retries("DELETE", f"/v1/sales/{sale}")
    assert client.receive_message(events)["type"] == "deleted"
    assert client.receive_message(events) == {}


def test_tls(plan_cluster, connect_client):
    cluster = plan_cluster()
    cluster.start_cluster()
    sale = cluster.create_sale(1)
    cluster.config_path.write_text(f"tls_on_loopback = true\n{cluster.config_path.read_text()}")
    cluster.kill_nodes("gateway-1")
    cluster.start_nodes("gateway-1")
    urls = [list_urls(cluster, "https")[1]]
    client = connect_client(cluster, gateways=urls,
                            ca=(cluster.secrets_directory / "ca.crt").read_text())
    assert client.run_call("claim", sale, "a")["seat"] == 1
    assert client.run_call("subscribe", sale)["type"] in ("open", "sold_out")
    assert connect_client(cluster, gateways=urls).run_call("subscribe", sale) == {"error": "other"}


def test_wrong_token(shared_cluster, connect_client):
    client = connect_client(shared_cluster, token="wrong", gateways=list_urls(shared_cluster)[:1])
    assert client.run_call("claim", "sale", "a") == {"error": "unauthorized"}


def test_no_seat_of_a_cancelled_claim_is_lost_silently(shared_cluster, client):
    """The seat is reported to the caller, or else the ledger lists it as undelivered."""
    sale = shared_cluster.create_sale(10)
    client.run_call("claim", sale, "first")
    with shared_cluster.pause_nodes(*shared_cluster.list_nodes("root")):
        assert client.run_call("claim", sale, "cancelled", timeout_ms=200) == {
            "error": "unknown_outcome", "key": "cancelled"}
    wait_until(lambda: read_sale(shared_cluster, sale)["granted"] == 2, "the claim has a seat")
    reports = client.get_queue(ABANDONED_CLAIMS_ID)
    wait_until(lambda: not reports.empty() or read_sale(shared_cluster, sale)["gaps"] == 1,
               "the seat is reported")
    assert reports.empty() or reports.get() == {"sale": sale, "key": "cancelled", "seat": 2}
    assert client.run_call("claim", sale, "cancelled")["seat"] == 2


def list_leaders(cluster):
    return [node_id for node_id in cluster.list_nodes("root") + cluster.list_nodes("shard")
            if cluster.send_request("GET", "/v1/status", node_id=node_id).body["raft_state"]
            == "leader"]


@contextmanager
def kill_and_restart(cluster, *node_ids):
    cluster.kill_nodes(*node_ids)
    yield
    cluster.start_nodes(*node_ids)


@contextmanager
def stop_gracefully(cluster, node_id):
    cluster.send_signal(signal.SIGTERM, node_id)
    yield
    assert cluster.processes.pop(node_id).wait(TIMEOUT_SECONDS) == 0
    cluster.start_nodes(node_id)


FAULTS = {
    "stopped gateway": lambda cluster: stop_gracefully(cluster, "gateway-0"),
    "killed gateway": lambda cluster: kill_and_restart(cluster, "gateway-0"),
    "silent gateways": lambda cluster: cluster.pause_nodes("gateway-0", "gateway-1"),
    "killed leaders": lambda cluster: kill_and_restart(cluster, *list_leaders(cluster)),
    "silent machine": lambda cluster: cluster.pause_nodes("gateway-2", *list_leaders(cluster)),
}


@pytest.mark.parametrize("fault", FAULTS)
def test_every_call_succeeds_under_a_fault(cluster, connect_client, fault):
    """The fault starts while claims are in flight, and lasts beyond the alarm."""
    capacity = 2500
    sale = cluster.create_sale(capacity, hold_seconds=3600, waitlist_capacity=0)
    client = connect_client(cluster)
    subscriptions = [client.start_call("subscribe", sale) for _ in range(6)]
    assert {client.receive_message(events)["type"] for events in subscriptions} == {"open"}
    keys = [f"order-{index}" for index in range(3000)]
    fault_context = FAULTS[fault](cluster)

    with ExitStack() as stack:
        calls = []
        for index, key in enumerate(keys):
            # Each tenth key is claimed twice.
            calls += [(key, client.start_call("claim", sale, key))
                      for _ in range(1 + (index % 10 == 0))]
            if index == 1000:
                stack.enter_context(fault_context)
        results = {}
        for key, command_id in calls:
            result = client.receive_message(command_id)
            assert result.get("status") in ("granted", "sold_out"), result
            assert results.setdefault(key, result) == result
        grants = {key: result for key, result in results.items() if "seat" in result}
        assert sorted(grant["seat"] for grant in grants.values()) == list(range(1, capacity + 1))
        assert {client.receive_message(events)["type"] for events in subscriptions} == {"sold_out"}
        confirmations = [client.start_call("confirm", sale, key, expires_at=grant["expires_at"])
                         for key, grant in grants.items()]
        assert {client.receive_message(call)["status"] for call in confirmations} == {"confirmed"}

    cluster.wait_until_healthy()
    assert cluster.export_seats(sale) == {key: grant["seat"] for key, grant in grants.items()}
    wait_until(lambda: select_fields(client.run_call("read", sale), "count", "confirmed", "gaps")
               == [capacity, capacity, None], "every seat counts as delivered")
    assert all(client.get_queue(events).empty() for events in subscriptions)


def test_start_of_a_shard_outage_delays_no_other_key(cluster, connect_client):
    client = connect_client(cluster)
    sales = [cluster.create_sale(100) for _ in range(100)]
    with cluster.pause_nodes("shard-1-0", "shard-1-1", "shard-1-2"):
        for index in range(4):
            for sale in sales:
                client.start_call("claim", sale, f"key-{index}")
            time.sleep(0.05)
        start_time = time.monotonic()
        calls = [client.start_call("claim", sale, "late") for sale in sales[:30]]
        wait_until(lambda: any(not client.get_queue(call).empty() for call in calls),
                   "a key of the healthy shard has a seat")
        assert time.monotonic() - start_time < 0.5


def test_claim_outlasts_an_outage_of_every_gateway(shared_cluster, client):
    sale = shared_cluster.create_sale(1)
    with kill_and_restart(shared_cluster, *shared_cluster.list_nodes("gateway")):
        claim, events = client.start_call("claim", sale, "a"), client.start_call("subscribe", sale)
        assert client.run_call("claim", sale, "b", timeout_ms=300)["error"] == "unknown_outcome"
    assert client.receive_message(claim)["seat"] == 1
    wait_until(lambda: client.receive_message(events)["type"] == "sold_out", "the alarm arrives")
    shared_cluster.wait_until_healthy()


@pytest.mark.parametrize("options", [["-concurrency", "200", "-confirm"], ["-rate", "2000"],
                                     ["-concurrency", "4", "-unbatched"]])
def test_load_program_reports_every_claim(shared_cluster, options):
    sales = [shared_cluster.create_sale(10_000_000, hold_seconds=3600, waitlist_capacity=0)
             for _ in range(3)]
    report = json.loads(subprocess.check_output(
        [REPOSITORY / "build/clients/tallytree-load", "-sale", ",".join(sales), "-warmup", "0s",
         "-duration", "500ms", "-gateways", ",".join(list_urls(shared_cluster)), *options],
        env=os.environ | {"TALLYTREE_TOKEN": shared_cluster.read_token("client")},
        timeout=TIMEOUT_SECONDS))
    readings = [read_sale(shared_cluster, sale) for sale in sales]
    assert report["granted_count"] == sum(reading["granted"] for reading in readings)
    for reading in readings:
        assert reading["granted"] > 0
        assert reading["confirmed"] == reading["granted"] * ("-confirm" in options)


def test_load_program_accepts_a_capacity_edit(shared_cluster):
    sale = shared_cluster.create_sale(500)
    with subprocess.Popen(
            [REPOSITORY / "build/clients/tallytree-load", "-sale", sale, "-duration", "3s",
             "-warmup", "0s", "-rate", "200", "-gateways", ",".join(list_urls(shared_cluster))],
            env=os.environ | {"TALLYTREE_TOKEN": shared_cluster.read_token("client")},
            stdout=subprocess.PIPE) as process:
        wait_until(lambda: read_sale(shared_cluster, sale)["granted"], "the first grant")
        # On a slow machine, the sale can sell out first and refuse the edit.
        shared_cluster.send_with_retries("PATCH", f"/v1/sales/{sale}", {"capacity": 1000})
        report = json.loads(process.communicate(timeout=TIMEOUT_SECONDS)[0])
    assert process.returncode == 0, report
    assert report["granted_count"] == read_sale(shared_cluster, sale)["granted"] >= 500


def test_change_feed(shared_cluster, connect_client, client):
    sale = shared_cluster.create_sale(2, max_quantity=2, hold_seconds=600, waitlist_capacity=5)
    auditor = connect_client(shared_cluster, token=shared_cluster.read_token("auditor"))
    feed_id = auditor.start_call("changes", sale)
    grant = client.run_call("claim", sale, "a", quantity=2)
    assert auditor.receive_message(feed_id) == {
        "sale": sale, "key": "a", "type": "granted", "seats": [1, 2], "time": grant["granted_at"],
        "expires_at": grant["expires_at"]}
    client.run_call("claim", sale, "b")
    assert select_fields(auditor.receive_message(feed_id), "key", "type", "position") == [
        "b", "waitlisted", 1]
    assert auditor.run_call("changes", sale, "AAAA") == {"error": "invalid_request"}
    assert client.run_call("changes", sale) == {"error": "forbidden"}


def test_tour_and_availability(shared_cluster, client):
    tour = f"tour-{os.urandom(6).hex()}"
    assert client.run_call("read_tour", tour) == {"error": "unknown_tour"}
    assert client.run_call("availability", "a/b") == {"error": "invalid_request"}
    shared_cluster.send_with_retries("PUT", f"/v1/tours/{tour}", {"max_per_customer": 4})
    sale = shared_cluster.create_sale(3, tour=tour, hold_seconds=600)
    assert client.run_call("claim", sale, "{ann}1")["status"] == "granted"
    assert client.run_call("read", sale)["tour"] == tour
    reading = shared_cluster.send_with_retries("GET", f"/v1/tours/{tour}").body
    assert reading["held"] == 1 and client.run_call("read_tour", tour) == normalize_fields(reading)
    expected = [{"sale": sale, "state": "open", "capacity": 3, "remaining": 2, "returned": 0,
                 "waiting": 0}]
    wait_until(lambda: client.run_call("availability", tour)["sales"] == expected,
               "the availability has the claim")
