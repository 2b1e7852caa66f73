"""Nodes compact the records of deleted sales, and clients see no difference."""

from concurrent.futures import ThreadPoolExecutor

from local_cluster import wait_until

# Several times SaleDirectory::kRetainedDeletionCount.
SALE_COUNT = 800


def sell_and_delete(cluster, sale):
    path = f"/v1/sales/{sale}"
    assert cluster.claim_seat(sale, "key").body["seat"] == 1
    wait_until(lambda: cluster.send_with_retries("DELETE", path).status in (200, 404),
               f"{sale} is deleted")


def test_compacted_sale_stays_deleted_at_every_gateway(cluster):
    live_sale, deleted_sale = cluster.create_sale(10), cluster.create_sale(1)
    cluster.send_with_retries("GET", f"/v1/sales/{deleted_sale}", node_id="gateway-1")
    with cluster.pause_nodes("gateway-1"), ThreadPoolExecutor(8) as executor:
        sell_and_delete(cluster, deleted_sale)
        list(executor.map(lambda _: sell_and_delete(cluster, cluster.create_sale(1)),
                          range(SALE_COUNT)))
        # gateway-1 then learns of the deletions from tombstones.
        for node_id in [*cluster.list_nodes("combiner"), *cluster.list_nodes("root"), "gateway-2"]:
            cluster.kill_nodes(node_id)
            cluster.start_nodes(node_id)
            cluster.wait_until_ready(node_id)

    path = f"/v1/sales/{deleted_sale}"
    for seat, node_id in enumerate(cluster.list_nodes("gateway"), 1):
        sales = cluster.send_with_retries("GET", "/v1/sales", node_id=node_id).body["sales"]
        assert [sale["sale"] for sale in sales] == [live_sale]
        assert cluster.claim_seat(live_sale, node_id, node_id).body["seat"] == seat
        assert cluster.claim_seat(deleted_sale, "key", node_id).status == 404
        assert cluster.send_with_retries("GET", path, node_id=node_id).status == 404
        creation = cluster.send_with_retries("PUT", path, {"capacity": 1}, node_id=node_id)
        assert creation.status == 409
