"""An export or a large edit does not delay other requests beyond their limits."""

import socket
import socketserver
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress

import pytest

import test_slow_disk
from api_clients import read_sale
from local_cluster import Cluster
from proxies import Address
from resource_usage import MAX_KEY_SIZE, MAX_QUANTITY, claim_keys, start_small_cluster

pytestmark = pytest.mark.exclusive

library_path = test_slow_disk.library_path

# 50 Mbit/s.
LINK_BYTES_PER_SECOND = 6_250_000


def forward_data(source: socket.socket, destination: socket.socket) -> None:
    destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    with suppress(OSError):
        while data := source.recv(1 << 16):
            time.sleep(len(data) / LINK_BYTES_PER_SECOND)
            destination.sendall(data)
    with suppress(OSError):
        destination.shutdown(socket.SHUT_RDWR)


@contextmanager
def run_slow_proxy(target: Address) -> Iterator[int]:
    """Yields the proxy's port, which is on the host of target."""
    class Handler(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            with suppress(OSError), socket.create_connection(target) as upstream:
                thread = threading.Thread(target=forward_data, args=(upstream, self.request))
                thread.start()
                forward_data(self.request, upstream)
                thread.join()

    with socketserver.ThreadingTCPServer((target[0], 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=(0.05,)).start()
        try:
            yield server.server_address[1]
        finally:
            server.shutdown()


@contextmanager
def limit_gateway_links(cluster: Cluster) -> Iterator[None]:
    """Restarts the gateways so that they reach the shard through proxies, and kills them later."""
    gateways = cluster.list_nodes("gateway")
    original_text = text = cluster.config_path.read_text()
    with ExitStack() as stack:
        for node_id in cluster.list_nodes("shard"):
            host, port = cluster.get_address(node_id, "peer_port")
            proxy_port = stack.enter_context(run_slow_proxy((host, port)))
            text = text.replace(f"peer_port = {port}\n", f"peer_port = {proxy_port}\n")
        cluster.kill_nodes(*gateways)
        cluster.config_path.write_text(text)
        cluster.start_nodes(*gateways)
        stack.callback(cluster.kill_nodes, *gateways)
        cluster.wait_until_ready(*gateways)
        cluster.config_path.write_text(original_text)
        yield


def test_export_delays_no_claim_beyond_500_ms(plan_cluster):
    row_count = 50_000
    cluster = start_small_cluster(plan_cluster)
    exported_sale, live_sale = (cluster.create_sale(row_count) for _ in range(2))
    assert claim_keys(cluster, exported_sale, row_count, MAX_KEY_SIZE)
    latencies = []
    with limit_gateway_links(cluster), ThreadPoolExecutor() as executor:
        for node_id in cluster.list_nodes("gateway"):
            assert cluster.claim_seat(live_sale, "before-the-export", node_id).status == 200
        export = executor.submit(cluster.export_seats, exported_sale)
        while not export.done():
            for node_id in cluster.list_nodes("gateway"):
                start_time = time.monotonic()
                assert cluster.claim_seat(live_sale, f"key-{len(latencies)}", node_id).status == 200
                latencies.append(time.monotonic() - start_time)
    assert len(export.result()) == row_count
    assert max(latencies) <= 0.5


def test_sale_is_readable_after_an_edit_adds_many_seats(plan_cluster, library_path):
    position_count = 1000 * MAX_QUANTITY
    cluster = start_small_cluster(plan_cluster, slow_sync_path=library_path)
    sale = cluster.create_sale(1, max_quantity=MAX_QUANTITY, hold_seconds=3600,
                               waitlist_capacity=position_count)
    assert cluster.claim_seat(sale, "holder").status == 200
    assert claim_keys(cluster, sale, 1000, quantity=MAX_QUANTITY)
    assert read_sale(cluster, sale)["waiting"] == position_count
    # The time without reads is proportional to the number of offers and to the commit latency.
    for node_id in cluster.list_nodes("shard"):
        test_slow_disk.set_sync_delay(cluster, node_id, 20)
    path = f"/v1/sales/{sale}"
    assert cluster.send_with_retries("PATCH", path, {"capacity": 1 + position_count}).status == 200
    response = cluster.send_request("GET", path)
    assert response.status == 200, response.body
    assert response.body["capacity"] == 1 + position_count
