"""open, close and void while one shard has no leader."""

import time

from api_clients import format_future_time
from local_cluster import Cluster, wait_until


def test_open_succeeds_and_close_takes_effect(cluster: Cluster) -> None:
    sale = cluster.create_sale(10, opens_at=format_future_time(3600))
    cluster.kill_nodes("shard-1-0", "shard-1-1")
    reading = cluster.run_json_command("sale", "open", sale)
    assert (reading["state"], reading["granted"], reading["remaining"]) == ("open", 0, 10)
    cluster.send_request("POST", f"/v1/sales/{sale}/close")
    assert cluster.run_json_command("sale", "list")["sales"][0]["state"] == "closed"


def test_open_and_close_succeed_without_counts(cluster: Cluster) -> None:
    sale = cluster.create_sale(10)
    cluster.kill_nodes("shard-1-0", "shard-1-1")
    for action, state in ("open", "open"), ("close", "closed"):
        response = cluster.send_request("POST", f"/v1/sales/{sale}/{action}")
        assert (response.status, response.body["state"]) == (200, state)
        assert "count" not in response.body


def test_voids_of_a_failed_shard_do_not_wait(cluster: Cluster) -> None:
    sale = cluster.create_sale(10)
    cluster.kill_nodes("shard-1-0", "shard-1-1")
    wait_until(lambda: cluster.send_request("POST", f"/v1/sales/{sale}/claims/{time.time()}/void")
               .status == 503, "a void needs the failed shard")
    time.sleep(1)
    start_time = time.monotonic()
    statuses = [cluster.send_request("POST", f"/v1/sales/{sale}/claims/{index}/void").status
                for index in range(40)]
    assert set(statuses) == {200, 503}
    # A void that waits for its deadline takes 1.9 s.
    assert time.monotonic() - start_time < statuses.count(503)
