"""A batch's results pass the example proxies as they complete."""

import http.client
import json
from contextlib import ExitStack, closing
from pathlib import Path

import pytest

from known_issues import PlanCluster
from local_cluster import TIMEOUT_SECONDS, generate_loopback_address
from proxies import run_haproxy_example, run_nginx_example


@pytest.mark.parametrize("proxy", ["nginx", "haproxy"])
def test_refusal_arrives_while_a_claim_of_its_batch_waits(plan_cluster: PlanCluster, tmp_path: Path,
                                                          proxy: str) -> None:
    cluster = plan_cluster(gateways=2, shards=1)
    cluster.start_cluster()
    sale = cluster.create_sale(10)
    gateways = cluster.list_nodes("gateway")
    for gateway in gateways:
        cluster.claim_seat(sale, "first", gateway)
    host = generate_loopback_address()
    with ExitStack() as stack:
        stack.enter_context(
            run_nginx_example([cluster.get_address(node) for node in gateways], (host, 8080),
                              tmp_path)
            if proxy == "nginx" else run_haproxy_example(
                [(cluster.get_address(node), cluster.get_address(node, "resp_port"))
                 for node in gateways], (host, 8080), (host, 8081)))
        connection = stack.enter_context(
            closing(http.client.HTTPConnection(host, 8080, timeout=TIMEOUT_SECONDS)))
        # If the proxy buffered the reply, the pause would last until the claim got `unavailable`.
        with cluster.pause_nodes(*cluster.list_nodes("shard")):
            connection.request("POST", f"/v1/sales/{sale}/batch/claim",
                               json.dumps({"keys": ["a", "b"], "quantities": [1, 2]}),
                               {"Authorization": f"Bearer {cluster.read_token('client')}",
                                "Prefer": "incremental"})
            response = connection.getresponse()
            first_part = json.loads(response.readline())
        parts = [first_part, *map(json.loads, response)]
    assert [(part["indexes"], part["results"], part["outcomes"][0]["code"]) for part in parts] == [
        ([1], [[0]], "invalid_request"), ([0], [[0, 2]], "granted")]
