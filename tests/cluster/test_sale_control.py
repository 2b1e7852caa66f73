"""Scheduling, pause, close, delete, lookup and void, on a real cluster."""

import re
from urllib.parse import quote

from api_clients import EventStream, format_future_time, get_error, list_seats, read_sale
from local_cluster import wait_until


def control_sale(cluster, sale, action):
    return cluster.send_with_retries("POST", f"/v1/sales/{sale}/{action}")


def look_up_key(cluster, sale, key):
    return cluster.send_with_retries("GET", f"/v1/sales/{sale}/claims/{quote(key, safe='')}",
                                     node_id="gateway-1", token="client")


def list_sale_names(cluster):
    return [sale["sale"] for sale in cluster.send_with_retries("GET", "/v1/sales").body["sales"]]


def test_opening_time_is_editable_until_the_sale_opens(shared_cluster):
    sale = shared_cluster.create_sale(5, opens_at=format_future_time(3600))
    stream = EventStream(shared_cluster, shared_cluster.get_address("gateway-1"), sale)

    def set_opening_time(time):
        return shared_cluster.send_with_retries("PUT", f"/v1/sales/{sale}",
                                                {"capacity": 5, "opens_at": time})

    assert read_sale(shared_cluster, sale)["state"] == "scheduled"
    assert get_error(shared_cluster.claim_seat(sale, "a")) == (409, "not_open")
    assert get_error(control_sale(shared_cluster, sale, "pause")) == (409, "invalid_state")
    opens_at = format_future_time(0.5)
    assert set_opening_time(opens_at).body["opens_at"] == opens_at
    assert stream.read_event() == "open"
    claim = shared_cluster.claim_seat(sale, "a").body
    assert claim["seat"] == 1 and claim["granted_at"] >= opens_at
    assert get_error(set_opening_time(format_future_time(3600))) == (409, "sale_exists")


def test_pause_refuses_only_new_keys(shared_cluster):
    sale = shared_cluster.create_sale(5)
    stream = EventStream(shared_cluster, shared_cluster.get_address("gateway-1"), sale)
    claim = shared_cluster.claim_seat(sale, "a").body
    for _ in range(2):
        assert control_sale(shared_cluster, sale, "pause").body["state"] == "paused"
    for gateway in shared_cluster.list_nodes("gateway"):
        assert get_error(shared_cluster.claim_seat(sale, "b", gateway)) == (409, "not_open")
        assert shared_cluster.claim_seat(sale, "a", gateway).body == claim
    assert stream.read_event() == "paused"
    assert control_sale(shared_cluster, sale, "resume").body["state"] == "open"
    assert shared_cluster.claim_seat(sale, "b", "gateway-2").body["seat"] == 2
    assert stream.read_event() == "open"


def test_close_is_final_and_keeps_winners(shared_cluster):
    sale = shared_cluster.create_sale(5)
    claim = shared_cluster.claim_seat(sale, "a").body
    reading = control_sale(shared_cluster, sale, "close").body
    assert (reading["state"], reading["granted"]) == ("closed", 1)
    assert get_error(shared_cluster.claim_seat(sale, "b", "gateway-1")) == (410, "closed")
    assert shared_cluster.claim_seat(sale, "a", "gateway-1").body == claim
    assert get_error(control_sale(shared_cluster, sale, "resume")) == (409, "invalid_state")
    assert EventStream(shared_cluster, shared_cluster.get_address(), sale).read_event() == "closed"


def test_only_a_finished_sale_is_deleted_and_its_name_is_not_reused(shared_cluster):
    sale = shared_cluster.create_sale(5)
    path = f"/v1/sales/{sale}"
    stream = EventStream(shared_cluster, shared_cluster.get_address("gateway-1"), sale)
    assert get_error(shared_cluster.send_with_retries("DELETE", path)) == (409, "invalid_state")
    control_sale(shared_cluster, sale, "close")
    assert stream.read_event() == "closed"
    assert sale in list_sale_names(shared_cluster)

    assert shared_cluster.send_with_retries("DELETE", path).status == 200
    assert [stream.read_event(), stream.read_event()] == ["deleted", None]
    assert sale not in list_sale_names(shared_cluster)
    assert get_error(shared_cluster.claim_seat(sale, "a", "gateway-1")) == (404, "unknown_sale")
    response = shared_cluster.send_with_retries("PUT", path, {"capacity": 5})
    assert get_error(response) == (409, "sale_exists")


def test_lookup_takes_no_seat(shared_cluster):
    sale = shared_cluster.create_sale(1)
    key = 'a/b c?d%"\\'
    response = look_up_key(shared_cluster, sale, key)
    assert get_error(response) == (404, "no_seat") and response.body["final"] is False
    assert read_sale(shared_cluster, sale)["granted"] == 0
    claim = shared_cluster.claim_seat(sale, key).body
    assert look_up_key(shared_cluster, sale, key).body == claim
    assert list_seats(shared_cluster, sale)[0]["key"] == key
    assert get_error(shared_cluster.claim_seat(sale, "b")) == (410, "sold_out")
    assert look_up_key(shared_cluster, sale, "b").body["final"] is True


def test_void_of_unseen_key_prevents_its_claim(shared_cluster):
    sale = shared_cluster.create_sale(5)
    assert control_sale(shared_cluster, sale, "claims/a/void").body["seat"] is None
    assert get_error(shared_cluster.claim_seat(sale, "a", "gateway-1")) == (410, "voided")
    assert get_error(look_up_key(shared_cluster, sale, "a")) == (410, "voided")
    assert shared_cluster.claim_seat(sale, "b").body["seat"] == 1


def test_voided_seats_are_resold_through_a_new_sale(shared_cluster):
    """Follows "Reselling voided seats" in docs/integration.md."""
    sale = shared_cluster.create_sale(5)
    owners = {shared_cluster.claim_seat(sale, key).body["seat"]: key for key in "abcde"}
    for key in "bdd":
        assert owners[control_sale(shared_cluster, sale, f"claims/{key}/void").body["seat"]] == key
        assert get_error(shared_cluster.claim_seat(sale, key)) == (410, "voided")
    assert get_error(shared_cluster.claim_seat(sale, "f")) == (410, "sold_out")

    voided_seats = [seat["seat"] for seat in list_seats(shared_cluster, sale) if seat["voided"]]
    resale = shared_cluster.create_sale(len(voided_seats))
    for key in "fg":
        owners[voided_seats[shared_cluster.claim_seat(resale, key).body["seat"] - 1]] = key
    assert get_error(shared_cluster.claim_seat(resale, "h")) == (410, "sold_out")
    assert owners == dict(zip(range(1, 6), "afcge"))


def test_admin_actions_are_logged_with_the_token_name(plan_cluster):
    cluster = plan_cluster()
    cluster.run_command("secrets", "add-token", "alice.admin")
    cluster.start_cluster()
    requests = {"create": ("PUT", ""), "void": ("POST", "/claims/a/void"),
                "pause": ("POST", "/pause"), "resume": ("POST", "/resume"),
                "close": ("POST", "/close"), "delete": ("DELETE", "")}

    def read_logs():
        return "".join(cluster.get_log_path(node_id).read_text() for node_id in cluster.nodes)

    for action, (method, suffix) in requests.items():
        body = {"capacity": 5} if action == "create" else None
        cluster.send_with_retries(method, f"/v1/sales/tour{suffix}", body, token="alice.admin")
        pattern = f'admin action accepted: action={action} sale=tour .*token="alice"'
        wait_until(lambda: re.search(pattern, read_logs()), f"{action} is logged")
