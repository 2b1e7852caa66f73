"""One wrong clock does not change the time of a partial offer."""

import time
from datetime import datetime

from clock_offset import build_offset_library, preload_offset_library, set_clock_offset
from local_cluster import wait_until
from test_holds import change_hold, wait_for_status


def test_partial_offer_ignores_the_clock_of_the_only_follower(plan_cluster, tmp_path):
    cluster = plan_cluster(shards=1)
    replicas = cluster.list_nodes("shard")
    preload_offset_library(cluster, build_offset_library(tmp_path), *replicas)
    cluster.start_cluster()
    sale = cluster.create_sale(1, max_quantity=2, hold_seconds=600, waitlist_capacity=2)
    cluster.claim_seat(sale, "holder")
    assert cluster.claim_seat(sale, "pair", body={"quantity": 2}).status == 202
    response = cluster.send_with_retries("PATCH", f"/v1/sales/{sale}", {"hold_seconds": 1})
    assert response.status == 200, response.body

    def find_followers():
        followers = [node_id for node_id in replicas
                     if cluster.send_request("GET", "/v1/status", node_id=node_id)
                     .body["raft_state"] == "follower"]
        return len(followers) == 2 and followers
    stopped_id, wrong_id = wait_until(find_followers, "the shard has two followers")
    cluster.kill_nodes(stopped_id)
    set_clock_offset(cluster, -3600, wrong_id)

    release_time = time.time()
    change_hold(cluster, sale, "holder", "release")
    offer = wait_for_status(cluster, sale, "pair", "offered")
    assert offer["quantity"] == 1
    offer_time = datetime.fromisoformat(offer["offered_at"]).timestamp()
    assert release_time - 1 <= offer_time <= time.time() + 1
