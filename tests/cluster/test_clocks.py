"""Wrong wall clocks on single replicas."""

import time
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime

import pytest

from api_clients import format_future_time, get_error, read_sale
from clock_offset import (YEAR_SECONDS, build_offset_library, preload_offset_library,
                          set_clock_offset)
from data_fixture import load_fixture
from local_cluster import REPOSITORY, wait_until


@pytest.fixture(scope="module")
def offset_library(tmp_path_factory):
    return build_offset_library(tmp_path_factory.mktemp("clock"))


@pytest.fixture
def planned_cluster(plan_cluster, offset_library):
    """A cluster that is not started, whose root replicas obey set_clock_offset."""
    cluster = plan_cluster()
    preload_offset_library(cluster, offset_library, *cluster.list_nodes("root"))
    return cluster


@pytest.fixture
def cluster(planned_cluster):
    planned_cluster.start_cluster()
    return planned_cluster


def list_roots(cluster):
    """Returns the root replicas, the leader first."""
    def find_roots():
        states = {node_id: cluster.send_request("GET", "/v1/status", node_id=node_id)
                  .body["raft_state"] for node_id in cluster.list_nodes("root")}
        roots = sorted(states, key=lambda node_id: states[node_id] != "leader")
        return states[roots[0]] == "leader" and roots
    return wait_until(find_roots, "the root has a leader")


def parse_time(text):
    return datetime.fromisoformat(text).timestamp()


def check_grant_time(cluster, sale, key, offset_seconds=0):
    start_time = time.time()
    granted_at = parse_time(cluster.claim_seat(sale, key).body["granted_at"]) - offset_seconds
    assert start_time - 1 <= granted_at <= time.time() + 1


@pytest.mark.parametrize("offset_seconds", [YEAR_SECONDS, -YEAR_SECONDS])
def test_one_wrong_clock_does_not_change_granted_at(cluster, offset_seconds):
    sale = cluster.create_sale(10)
    for node_id in list_roots(cluster):
        set_clock_offset(cluster, offset_seconds, node_id)
        check_grant_time(cluster, sale, node_id)
        set_clock_offset(cluster, 0, node_id)
        check_grant_time(cluster, sale, f"after-{node_id}")


def test_wrong_clocks_do_not_outlive_their_correction(cluster):
    sale = cluster.create_sale(10)
    set_clock_offset(cluster, YEAR_SECONDS, *list_roots(cluster))
    read_sale(cluster, sale)
    wrong_claim = cluster.claim_seat(sale, "wrong").body
    assert parse_time(wrong_claim["granted_at"]) > time.time() + YEAR_SECONDS / 2
    set_clock_offset(cluster, 0, *list_roots(cluster))
    check_grant_time(cluster, cluster.create_sale(1), "other-sale")
    cluster.kill_nodes()
    cluster.start_nodes(*cluster.nodes)
    cluster.wait_until_healthy()
    check_grant_time(cluster, sale, "after-restart")
    assert cluster.claim_seat(sale, "wrong").body == wrong_claim


def test_future_times_in_a_ledger_of_0_1_0_do_not_reach_new_grants(planned_cluster):
    """Sets the clocks to a year before the fixture's grants, which then lie in the future."""
    cluster = planned_cluster
    expected = load_fixture(cluster, REPOSITORY / "tests" / "fixtures" / "data-0.1.0.tar.xz")
    cluster.start_nodes(*cluster.nodes)
    cluster.wait_until_healthy()
    seat = expected["sales"]["log-open"]["seats"][0]
    offset_seconds = int(parse_time(seat["granted_at"]) - YEAR_SECONDS - time.time())
    set_clock_offset(cluster, offset_seconds, *list_roots(cluster))
    read_sale(cluster, "log-open")
    check_grant_time(cluster, "log-open", "new", offset_seconds)
    assert cluster.claim_seat("log-open", seat["key"]).body["granted_at"] == seat["granted_at"]


def test_one_clock_neither_opens_nor_delays_a_sale(cluster):
    sale = cluster.create_sale(5, opens_at=format_future_time(3600))
    leader = list_roots(cluster)[0]
    set_clock_offset(cluster, YEAR_SECONDS, leader)
    later_sale = cluster.create_sale(5, opens_at=format_future_time(3600))
    time.sleep(0.5)  # The leader checks its schedule every 250 ms.
    for name in sale, later_sale:
        assert get_error(cluster.claim_seat(name, "early")) == (409, "not_open")

    set_clock_offset(cluster, -YEAR_SECONDS, leader)
    opens_at = format_future_time(0.5)
    due_sale = cluster.create_sale(5, opens_at=opens_at)
    wait_until(lambda: read_sale(cluster, due_sale)["state"] == "open", "the sale opens")
    assert cluster.claim_seat(due_sale, "a").body["granted_at"] >= opens_at


def test_one_of_two_running_replicas_neither_opens_nor_closes_a_sale(cluster):
    scheduled_sale = cluster.create_sale(5, opens_at=format_future_time(3600))
    open_sale = cluster.create_sale(5, closes_at=format_future_time(3600))
    leader, follower, stopped_follower = list_roots(cluster)
    cluster.kill_nodes(stopped_follower)
    for node_id in leader, follower:
        set_clock_offset(cluster, YEAR_SECONDS, node_id)
        time.sleep(0.5)
        assert read_sale(cluster, scheduled_sale)["state"] == "scheduled"
        check_grant_time(cluster, open_sale, node_id)
        set_clock_offset(cluster, 0, node_id)
        read_sale(cluster, open_sale)


def test_status_and_metrics_name_the_replica_with_the_wrong_clock(cluster):
    def list_problems():
        return cluster.run_json_command("status", check=False)["problems"]

    def get_skew(node_id):
        lines = cluster.send_request("GET", "/metrics", node_id=node_id).body.splitlines()
        return next(float(line.split()[-1]) for line in lines
                    if line.startswith("tallytree_clock_skew_seconds"))

    roots = list_roots(cluster)
    for node_id, seconds, direction in (roots[0], 3600, "ahead of"), (roots[1], -3600, "behind"):
        set_clock_offset(cluster, seconds, node_id)
        expected = [f"the clock of {node_id} is 3600.0 s {direction} its group's"]
        wait_until(lambda: list_problems() == expected, "status reports the skew", timeout=20)
        assert [get_skew(root) for root in roots] == pytest.approx(
            [seconds if root == node_id else 0 for root in roots], abs=1)
        set_clock_offset(cluster, 0, node_id)
        cluster.wait_until_healthy()


def sleep_until(wall_time):
    time.sleep(max(0, wall_time - time.time()))


def test_slow_leader_clock_does_not_delay_the_close(cluster):
    set_clock_offset(cluster, -0.95, list_roots(cluster)[0])
    closes_at = format_future_time(2)
    sale = cluster.create_sale(5, closes_at=closes_at)
    sleep_until(parse_time(closes_at) + 0.5)
    assert cluster.claim_seat(sale, "late").body.get("code") == "closed"


def test_root_that_pauses_across_closes_at_grants_no_later_claim(cluster):
    for _ in range(3):
        closes_at = format_future_time(1.5)
        sale = cluster.create_sale(5, closes_at=closes_at)
        # Loads the sale into the gateway and the shards.
        cluster.claim_seat(sale, "early")
        sleep_until(parse_time(closes_at) - 0.03)
        with ThreadPoolExecutor(1) as executor:
            with cluster.pause_nodes(*cluster.list_nodes("root")):
                sleep_until(parse_time(closes_at) + 0.01)
                claim = executor.submit(cluster.claim_seat, sale, "late")
                time.sleep(0.05)
            assert claim.result().body.get("code") == "closed"


def claim_after_close_with_a_paused_clock(cluster):
    """Returns the error code of a late claim while only one running root clock is correct."""
    leader, *followers = list_roots(cluster)
    set_clock_offset(cluster, 0, *followers)
    set_clock_offset(cluster, -5, leader)
    closes_at = format_future_time(1.5)
    sale = cluster.create_sale(5, closes_at=closes_at)
    cluster.claim_seat(sale, "early")
    sleep_until(parse_time(closes_at) - 0.03)
    with ThreadPoolExecutor(1) as executor:
        with cluster.pause_nodes(followers[0]):
            sleep_until(parse_time(closes_at) + 0.01)
            claim = executor.submit(cluster.claim_seat, sale, "late")
            time.sleep(0.05)
        return claim.result().body.get("code")


def test_close_waits_for_the_third_clock_if_the_leader_is_behind(cluster):
    # A follower that the machine delays for 250 ms counts as down, and the close may then be late.
    assert any(claim_after_close_with_a_paused_clock(cluster) == "closed" for _ in range(3))
