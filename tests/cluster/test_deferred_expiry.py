"""A hold or an offer expires only after hold_seconds in which its customer could act."""

import time
from datetime import datetime

import pytest

from api_clients import get_error, read_sale
from test_holds import change_hold, look_up_key, read_counts, wait_for_status

HOLD_SECONDS = 5
OUTAGE_SECONDS = HOLD_SECONDS + 1


def control_sale(cluster, sale, action):
    response = cluster.send_with_retries("POST", f"/v1/sales/{sale}/{action}")
    assert response.status == 200, response.body
    return response.body


@pytest.mark.parametrize("role", ["gateway", "shard"])
def test_outage_defers_holds_and_offers(cluster, role):
    sale = cluster.create_sale(2, hold_seconds=HOLD_SECONDS, waitlist_capacity=20)
    for key in ("held", "released", "offered", "waiting"):
        cluster.claim_seat(sale, key)
    change_hold(cluster, sale, "released", "release")
    offer = wait_for_status(cluster, sale, "offered", "offered")
    cluster.kill_nodes(*cluster.list_nodes(role))
    time.sleep(OUTAGE_SECONDS)
    cluster.start_nodes(*cluster.list_nodes(role))
    cluster.wait_until_ready(*cluster.list_nodes(role))
    assert read_counts(cluster, sale) == {"held": 1, "offered": 1, "waiting": 1, "released": 1}
    assert change_hold(cluster, sale, "offered", "confirm",
                       expires_at=offer["expires_at"]).body["status"] == "confirmed"
    assert wait_for_status(cluster, sale, "waiting", "offered")["seats"] == [1]


@pytest.mark.parametrize("role", ["gateway", "shard", "root"])
def test_hold_gets_its_whole_time_despite_stopped_processes(cluster, role):
    sale = cluster.create_sale(1, hold_seconds=2, waitlist_capacity=0)
    cluster.claim_seat(sale, "holder")
    start_time = time.time()
    time.sleep(1)
    with cluster.pause_nodes(*cluster.list_nodes(role)):
        stop_time = time.time()
        time.sleep(3)
        resume_time = time.time()
    state = wait_for_status(cluster, sale, "holder", "expired")
    expiry_time = datetime.fromisoformat(state["returned_at"]).timestamp()
    assert (stop_time - start_time) + (expiry_time - resume_time) >= 2


def test_offer_does_not_expire_before_its_event(cluster):
    sale = cluster.create_sale(120, hold_seconds=HOLD_SECONDS, waitlist_capacity=30)
    keys = [f"holder{index}" for index in range(120)]
    cluster.claim_seats(sale, keys)
    for index in range(30):
        cluster.claim_seat(sale, f"entry{index}")
    failed_nodes = [node for node in cluster.list_nodes("shard") if node.startswith("shard-1-")]
    cluster.kill_nodes(*failed_nodes)
    # The holds of shard 0 expire, and their seats go to the entries of both shards.
    time.sleep(HOLD_SECONDS + OUTAGE_SECONDS)
    cluster.start_nodes(*failed_nodes)
    reading = read_sale(cluster, sale)
    assert reading["through_position"] == 30
    rows = cluster.send_with_retries("GET", f"/v1/sales/{sale}/waitlist").body["positions"]
    statuses = [row["status"] for row in rows]
    # An event has covered only the entries before the first one of shard 1.
    first_index = statuses.index("offered")
    assert statuses == ["expired"] * first_index + ["offered"] * (30 - first_index)


def test_pause_defers_expiry_in_every_state(cluster):
    sales = {
        "paused": cluster.create_sale(2, hold_seconds=2, waitlist_capacity=1),
        "sold_out": cluster.create_sale(1, hold_seconds=2, waitlist_capacity=1),
        "closed": cluster.create_sale(1, hold_seconds=2, waitlist_capacity=0)}
    for sale in sales.values():
        cluster.claim_seat(sale, "holder")
        assert control_sale(cluster, sale, "pause")["paused_at"] is not None
    control_sale(cluster, sales["closed"], "close")
    assert get_error(cluster.claim_seat(sales["sold_out"], "entry")) == (409, "not_open")
    time.sleep(3)
    for state, sale in sales.items():
        assert read_sale(cluster, sale)["state"] == state
        assert control_sale(cluster, sale, "resume")["paused_at"] is None
        assert look_up_key(cluster, sale, "holder").body["status"] == "held"
    assert cluster.claim_seat(sales["sold_out"], "entry").body["position"] == 1
    for sale in sales.values():
        wait_for_status(cluster, sale, "holder", "expired")
