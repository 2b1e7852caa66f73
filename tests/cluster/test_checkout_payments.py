"""The payment calls of a checkout example that runs again after a crash at each of its steps."""

import subprocess

import pytest

from api_clients import read_sale
from local_cluster import TIMEOUT_SECONDS, wait_until
from test_clients import DIRECT_ENVIRONMENT, EXAMPLE_COMMANDS, format_address

pytestmark = [pytest.mark.parametrize("language", EXAMPLE_COMMANDS),
              pytest.mark.usefixtures("build_clients")]


def check_out_order(cluster, language, sale, key="order"):
    """Returns the example's result for key, and the names of its payment calls."""
    url = f"http://{format_address(cluster.get_address('gateway-1'))}"
    result = subprocess.run(
        [*EXAMPLE_COMMANDS[language], url, sale, key], capture_output=True, text=True,
        env=DIRECT_ENVIRONMENT | {"TALLYTREE_TOKEN": cluster.read_token("client")},
        timeout=TIMEOUT_SECONDS)
    assert result.returncode == 0, result.stderr
    calls = [line.split() for line in result.stderr.splitlines()]
    assert all(payment_id == f"{sale}/{key}" for _, payment_id in calls)
    return result.stdout.removeprefix(key).strip(), [name for name, _ in calls]


def send_key_request(cluster, sale, key, action, body=None):
    response = cluster.send_with_retries("POST", f"/v1/sales/{sale}/claims/{key}/{action}", body)
    assert response.status == 200, response.body


def look_up_order(cluster, sale):
    return cluster.send_with_retries("GET", f"/v1/sales/{sale}/claims/order").body


@pytest.mark.parametrize("is_offer", [False, True], ids=["hold", "offer"])
@pytest.mark.parametrize("last_step, expected", [
    ("claim", ("1", ["authorize", "capture"])), ("confirm", ("1", ["capture"])),
    ("release", ("released", ["cancel"])), ("void", ("voided", ["cancel"]))])
def test_example_resumes_after_a_crash(shared_cluster, language, is_offer, last_step, expected):
    sale = shared_cluster.create_sale(1, hold_seconds=3600, waitlist_capacity=1)
    if is_offer:
        shared_cluster.claim_seat(sale, "first")
        send_key_request(shared_cluster, sale, "first", "release")
    shared_cluster.claim_seat(sale, "order")
    expires_at = wait_until(lambda: look_up_order(shared_cluster, sale)["expires_at"],
                            "the order has a seat")
    if last_step != "claim":
        send_key_request(shared_cluster, sale, "order", last_step,
                         {"expires_at": expires_at} if last_step == "confirm" else None)
    assert check_out_order(shared_cluster, language, sale) == expected


def test_example_authorizes_once_in_two_runs(shared_cluster, language):
    sale = shared_cluster.create_sale(1, hold_seconds=3600, waitlist_capacity=1)
    assert check_out_order(shared_cluster, language, sale) == ("1", ["authorize", "capture"])
    assert check_out_order(shared_cluster, language, sale) == ("1", ["capture"])
    assert read_sale(shared_cluster, sale)["confirmed"] == 1


def test_example_cancels_the_payment_of_an_expired_hold(shared_cluster, language):
    sale = shared_cluster.create_sale(1, hold_seconds=1, waitlist_capacity=1)
    shared_cluster.claim_seat(sale, "order")
    wait_until(lambda: look_up_order(shared_cluster, sale)["status"] == "expired", "the expiry")
    assert check_out_order(shared_cluster, language, sale) == ("expired", ["cancel"])


@pytest.mark.parametrize("settings", [{}, {"waitlist_capacity": 1}], ids=["plain", "waitlist"])
def test_example_captures_nothing_without_hold_seconds(shared_cluster, language, settings):
    sale = shared_cluster.create_sale(1, **settings)
    assert check_out_order(shared_cluster, language, sale) == ("1", [])
