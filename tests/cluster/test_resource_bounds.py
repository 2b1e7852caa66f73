"""Monitoring adds a bounded number of messages, and deletion frees memory and disk."""

import asyncio
import http.client
import json
import re
import resource
import subprocess
import time
import tomllib
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from functools import partial

from local_cluster import BINARY, TIMEOUT_SECONDS, wait_until


def get_status(cluster, node_id):
    return cluster.send_request("GET", "/v1/status", node_id=node_id).body


def test_status_and_metrics_requests_cause_no_messages(cluster):
    request_count = 2000
    headers = {"Authorization": f"Bearer {cluster.read_token('monitor')}"}
    first_count = get_status(cluster, "gateway-0")["messages_sent"]
    with closing(http.client.HTTPConnection(*cluster.get_address())) as connection:
        for path in ["/v1/status", "/metrics"] * (request_count // 2):
            connection.request("GET", path, headers=headers)
            assert connection.getresponse().read()
    # The remainder are heartbeats.
    assert get_status(cluster, "gateway-0")["messages_sent"] - first_count < request_count // 4


async def serve_empty_feed(writer):
    """Keeps a live feed open with heartbeats until its client leaves."""
    writer.write(b"HTTP/1.1 200 OK\r\n\r\n")
    while not writer.is_closing():
        writer.write(b":\n\n")
        await asyncio.sleep(0.1)


async def record_dashboard_poll(cluster, sale_count):
    """Mocks every node. Returns the (node id, path) of each request of the first poll and reads."""
    cluster_id = tomllib.loads(cluster.config_path.read_text())["cluster_id"]
    sales = [{"sale": f"sale-{index}", "sale_id": index, "state": "open"}
             for index in range(sale_count)]
    requests = []

    async def answer_request(node_id, reader, writer):
        path = (await reader.readuntil(b"\r\n\r\n")).split()[1].decode()
        requests.append((node_id, path))
        if path == "/v1/events":
            await serve_empty_feed(writer)
            return
        body = {"id": node_id, "cluster_id": cluster_id, "ready": True}
        if path == "/v1/sales":
            body = {"sales": sales}
        writer.write(b"HTTP/1.1 200 OK\r\n\r\n" + json.dumps(body).encode())
        writer.close()

    def has_full_overview(address):
        with closing(http.client.HTTPConnection(address)) as connection:
            connection.request("GET", "/v1/overview", headers={
                "Authorization": f"Bearer {cluster.read_token('monitor')}"})
            response = connection.getresponse()
            return response.status == 200 and len(json.load(response)["sales"]) >= 100

    def view_dashboard():
        with subprocess.Popen([BINARY, "dashboard", "--config", cluster.config_path, "--port", "0",
                               "--interval", str(2 * TIMEOUT_SECONDS)],
                              stdout=subprocess.PIPE, text=True) as process:
            try:
                address = re.search(r"http://([^/\s]+)", process.stdout.readline())[1]
                wait_until(lambda: has_full_overview(address), "the first reads have finished")
                wait_until(lambda: any(path == "/v1/events" for _, path in requests),
                           "the live feed is open")
                assert all(has_full_overview(address) for _ in range(20))
                # Exceeds the dashboard's least poll interval, so that surplus reads would arrive.
                time.sleep(0.5)
            finally:
                process.kill()

    servers = [await asyncio.start_server(partial(answer_request, node_id),
                                          *cluster.get_address(node_id))
               for node_id in cluster.nodes]
    try:
        await asyncio.to_thread(view_dashboard)
    finally:
        for server in servers:
            server.close()
    return requests


def test_dashboard_of_1000_nodes_sends_101_requests_into_the_tree(plan_cluster):
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    cluster = plan_cluster("--combiners", 53, gateways=920, shards=8)
    assert len(cluster.nodes) == 1000
    requests = asyncio.run(record_dashboard_poll(cluster, sale_count=1000))
    assert sorted(node_id for node_id, path in requests if path == "/v1/status") == sorted(
        cluster.nodes)
    assert [path for _, path in requests].count("/v1/events") == 1
    tree_request_counts = Counter(node_id for node_id, path in requests
                                  if path not in ("/v1/status", "/v1/events"))
    assert tree_request_counts.total() == 101
    assert max(tree_request_counts.values()) <= 2


def test_deletion_frees_memory_and_disk_on_every_replica(plan_cluster):
    key_count, key_size, batch_size = 600_000, 250, 5000
    cluster = plan_cluster(shards=1)
    cluster.start_cluster()
    sale = cluster.create_sale(key_count)
    for first_index in range(0, key_count, batch_size):
        cluster.claim_seats(sale, [f"{index:0{key_size}}"
                                   for index in range(first_index, first_index + batch_size)])
    replicas = cluster.list_nodes("shard")
    wait_until(lambda: all(get_status(cluster, node_id)["stored_key_count"] == key_count
                           for node_id in replicas), "every replica has every key")

    def measure_usage(node_id):
        disk_size = int(subprocess.run(["du", "-sB1", cluster.get_data_directory(node_id)],
                                       capture_output=True).stdout.split()[0])
        return get_status(cluster, node_id)["resident_bytes"], disk_size

    full_usage = {node_id: measure_usage(node_id) for node_id in replicas}
    wait_until(lambda: cluster.send_with_retries("DELETE", f"/v1/sales/{sale}").status == 200,
               "the sale is deleted")
    for node_id in replicas:
        wait_until(lambda: all(full - current > key_count * key_size // 2 for full, current
                               in zip(full_usage[node_id], measure_usage(node_id))),
                   f"{node_id} has freed half of the keys' size from {full_usage[node_id]}")


def test_restart_with_many_small_sales_keeps_a_shard_at_its_size(plan_cluster):
    sale_count = 1000
    # The replay's buffers. A whole block of keys for each sale would be 64 MB.
    tolerance_bytes = 10_000_000
    cluster = plan_cluster(shards=1)
    cluster.start_cluster()
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(lambda _: cluster.claim_seat(cluster.create_sale(10), "key"),
                          range(sale_count)))

    def measure_memory():
        wait_until(lambda: get_status(cluster, "shard-0-0")["stored_key_count"] == sale_count,
                   "shard-0-0 has every key")
        return get_status(cluster, "shard-0-0")["resident_bytes"]

    initial_bytes = measure_memory()
    cluster.restart_node("shard-0-0")
    assert measure_memory() < initial_bytes + tolerance_bytes
