"""open and close while one shard has no leader."""

from api_clients import format_future_time
from local_cluster import Cluster


def test_open_succeeds_and_close_takes_effect(cluster: Cluster) -> None:
    sale = cluster.create_sale(10, opens_at=format_future_time(3600))
    cluster.kill_nodes("shard-1-0", "shard-1-1")
    reading = cluster.run_json_command("sale", "open", sale)
    assert (reading["state"], reading["granted"], reading["remaining"]) == ("open", 0, 10)
    assert cluster.send_request("POST", f"/v1/sales/{sale}/close").status == 503
    assert cluster.run_json_command("sale", "list")["sales"][0]["state"] == "closed"
