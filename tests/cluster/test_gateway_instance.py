"""A client can tell whether a failed readiness probe came from the process of its event stream."""

import http.client
from contextlib import ExitStack, closing

from known_issues import PlanCluster, start_small_cluster
from local_cluster import TIMEOUT_SECONDS, wait_until


def test_stream_and_failed_probe_name_the_same_process(plan_cluster: PlanCluster) -> None:
    cluster = start_small_cluster(plan_cluster, gateways=2)
    sale = cluster.create_sale(1)
    gateways = cluster.list_nodes("gateway")
    headers = {"Authorization": f"Bearer {cluster.read_token('client')}",
               "Heartbeat-Interval-Ms": "250"}

    def fetch_instance(node_id: str, path: str, expected_status: int) -> str | None:
        with ExitStack() as stack:
            connection = stack.enter_context(closing(http.client.HTTPConnection(
                *cluster.get_address(node_id), timeout=TIMEOUT_SECONDS)))
            connection.request("GET", path, headers=headers)
            response = stack.enter_context(connection.getresponse())
            is_expected = response.status == expected_status
            return response.getheader("Gateway-Instance") if is_expected else None

    def list_instances(path: str, expected_status: int) -> list[str]:
        return [wait_until(lambda node_id=node_id: fetch_instance(node_id, path, expected_status),
                           f"{path} of {node_id} names its process") for node_id in gateways]

    instances = list_instances(f"/v1/sales/{sale}/events", 200)
    assert len(set(instances)) == 2
    cluster.kill_nodes(*cluster.list_nodes("root"), *cluster.list_nodes("shard"))
    assert list_instances("/readyz/gateway", 503) == instances
