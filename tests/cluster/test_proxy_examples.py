"""What examples/nginx.conf and examples/haproxy.cfg do when gateways fail."""

import ctypes
import http.client
import math
import signal
import socket
import struct
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, ExitStack, closing
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pytest

from known_issues import PlanCluster, start_small_cluster
from local_cluster import TIMEOUT_SECONDS, Cluster, generate_loopback_address, wait_until
from proxies import Address, run_haproxy_example, run_nginx_example

SO_ATTACH_FILTER = 26
BPF_RETURN = 6


def drop_all_packets(connection: socket.socket) -> None:
    """Makes the kernel ignore the connection, as a host without power does."""
    instruction = ctypes.create_string_buffer(struct.pack("HBBI", BPF_RETURN, 0, 0, 0))
    connection.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER,
                          struct.pack("HP", 1, ctypes.addressof(instruction)))


class ScriptedHandler(BaseHTTPRequestHandler):
    """The last segment of the path selects the behavior."""

    server: "ScriptedGateway"

    def serve_request(self) -> None:
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        behavior = self.path.rsplit("/", 1)[1]
        if self.path == "/readyz/gateway":
            self.server.check_count += 1
            self.send_response(503 if self.server.is_draining else 200)
            self.end_headers()
            self.wfile.write(b"is draining" if self.server.is_draining else b'{"ready":true}')
            return
        self.server.requests.append((self.command, body))
        if behavior == "crash":
            return
        if self.server.is_budget_spent and self.headers["Prefer"] == "handling=strict":
            self.send_error(429)
            return
        self.server.heartbeat_intervals.append(self.headers["Heartbeat-Interval-Ms"])
        if behavior != "pause":
            self.send_response(self.server.status)
            self.send_header("X-Accel-Buffering", "no")
            self.end_headers()
        if "/silence" in self.path:
            drop_all_packets(self.connection)
            self.server.is_silent = True
        if behavior in ("pause", "silence") or (behavior, self.server.status) == ("events", 200):
            self.server.is_stopped.wait()

    do_GET = do_POST = do_PUT = do_PATCH = do_DELETE = serve_request


class ScriptedGateway(ThreadingHTTPServer):
    request_queue_size = 128

    def __init__(self, host: str, port: int = 0) -> None:
        super().__init__((host, port), ScriptedHandler)
        self.address: Address = (host, self.server_port)
        self.status = 200
        self.is_draining = False
        self.is_silent = False
        self.check_count = 0
        self.is_budget_spent = False
        self.heartbeat_intervals: list[str | None] = []
        self.requests: list[tuple[str, bytes]] = []
        self.is_stopped = threading.Event()
        threading.Thread(target=self.serve_forever, args=(0.02,)).start()

    def stop_server(self) -> None:
        self.is_stopped.set()
        self.shutdown()
        self.server_close()


class Deployment:
    def __init__(self, directory: Path) -> None:
        host = generate_loopback_address()
        self.directory = directory
        self.gateways = [ScriptedGateway(host) for _ in range(2)]
        self.http_address, self.resp_address = (host, 5080), (host, 5379)

    def run_nginx(self) -> AbstractContextManager[None]:
        return run_nginx_example([gateway.address for gateway in self.gateways], self.http_address,
                                 self.directory)

    def run_haproxy(self) -> AbstractContextManager[None]:
        return run_haproxy_example([(gateway.address,) * 2 for gateway in self.gateways],
                                   self.http_address, self.resp_address)

    def send_request(self, method: str, path: str) -> http.client.HTTPResponse:
        connection = http.client.HTTPConnection(*self.http_address, timeout=TIMEOUT_SECONDS)
        connection.request(method, path, None if method == "GET" else b"{}",
                           {"Connection": "close"})
        return connection.getresponse()

    def list_requests(self) -> list[tuple[str, bytes]]:
        return [request for gateway in self.gateways for request in gateway.requests]


RunProxy = Callable[[Deployment], AbstractContextManager[None]]
each_proxy = pytest.mark.parametrize("run_proxy", [Deployment.run_nginx, Deployment.run_haproxy])


@pytest.fixture
def deployment(tmp_path: Path) -> Iterator[Deployment]:
    new_deployment = Deployment(tmp_path)
    yield new_deployment
    for gateway in new_deployment.gateways:
        gateway.stop_server()


@each_proxy
@pytest.mark.parametrize("method", ["POST", "PUT", "PATCH", "DELETE"])
def test_request_is_not_repeated_after_a_crash(deployment: Deployment, run_proxy: RunProxy,
                                               method: str) -> None:
    with run_proxy(deployment), deployment.send_request(method, "/crash") as response:
        assert response.status in (502, 504)
    assert deployment.list_requests() == [(method, b"{}")]


def test_nginx_does_not_repeat_a_request_after_a_timeout(deployment: Deployment) -> None:
    with deployment.run_nginx(), deployment.send_request("PUT", "/pause") as response:
        assert response.status == 504
    assert deployment.list_requests() == [("PUT", b"{}")]


def test_nginx_does_not_repeat_a_second_attempt_that_it_has_sent(deployment: Deployment) -> None:
    request_count = 20
    deployment.gateways[0].stop_server()
    with deployment.run_nginx(), ThreadPoolExecutor(request_count) as executor:
        responses = executor.map(deployment.send_request, ["PUT"] * request_count,
                                 ["/pause"] * request_count)
        wait_until(lambda: len(deployment.list_requests()) == request_count, "all are sent")
        deployment.gateways[0] = ScriptedGateway(*deployment.gateways[0].address)
        assert {response.status for response in responses} == {504}
    assert len(deployment.list_requests()) == request_count


@each_proxy
def test_unsent_request_goes_to_another_gateway(deployment: Deployment,
                                                run_proxy: RunProxy) -> None:
    with run_proxy(deployment):
        deployment.gateways[0].stop_server()
        for _ in range(20):
            with deployment.send_request("PUT", "/sale") as response:
                assert response.status == 200
    assert deployment.list_requests() == [("PUT", b"{}")] * 20


def test_nginx_does_not_prefer_a_gateway_without_event_streams(deployment: Deployment) -> None:
    deployment.gateways[0].status = 503
    with deployment.run_nginx(), ExitStack() as responses:
        def send_requests(path: str) -> set[int]:
            return {responses.enter_context(deployment.send_request("GET", path)).status
                    for _ in range(50)}

        assert 200 in send_requests("/v1/events")
        assert 200 in send_requests("/sale")


@pytest.mark.parametrize("is_budget_spent", [False, True])
def test_nginx_opens_an_event_stream_at_a_gateway_that_is_not_cut_off(
        deployment: Deployment, is_budget_spent: bool) -> None:
    deployment.gateways[0].status = 503
    for gateway in deployment.gateways:
        gateway.is_budget_spent = is_budget_spent
    with deployment.run_nginx(), ExitStack() as responses:
        assert {responses.enter_context(deployment.send_request("GET", "/v1/events")).status
                for _ in range(20)} == {200}


def test_event_streams_do_not_keep_nginx_from_a_restarted_gateway(deployment: Deployment) -> None:
    with deployment.run_nginx():
        deployment.gateways[0].stop_server()
        assert {deployment.send_request("POST", "/claims").status for _ in range(30)} == {200}
        deployment.gateways[0] = ScriptedGateway(*deployment.gateways[0].address)
        time.sleep(2.1)  # nginx measures fail_timeout in whole seconds.
        streams = [deployment.send_request("GET", "/v1/events") for _ in range(30)]
        assert {stream.status for stream in streams} == {200}
        deployment.gateways[1].shutdown()
        deployment.gateways[1].socket.close()
        assert deployment.send_request("POST", "/claims").status == 200


def test_haproxy_ends_the_connection_of_a_silent_host(deployment: Deployment) -> None:
    with (deployment.run_haproxy(),
          socket.create_connection(deployment.resp_address, timeout=15) as connection):
        connection.sendall(b"GET /silence HTTP/1.0\r\n\r\n")
        assert connection.makefile("rb").read().startswith(b"HTTP/1.0 200")


@pytest.mark.parametrize("is_draining", [False, True])
@pytest.mark.parametrize("is_resp", [False, True])
def test_haproxy_ends_a_request_that_a_silent_host_does_not_acknowledge(
        deployment: Deployment, is_resp: bool, is_draining: bool) -> None:
    """The kernel sends no keepalive while data is unacknowledged."""
    for gateway in deployment.gateways:
        gateway.is_draining = is_draining
    address = deployment.resp_address if is_resp else deployment.http_address
    with deployment.run_haproxy():
        if is_draining:
            wait_until(lambda: min(gateway.check_count for gateway in deployment.gateways) > 12,
                       "each backend has checked each gateway three times")
        with socket.create_connection(address, timeout=15) as connection:
            connection.sendall(b"POST /silence/pause HTTP/1.1\r\nHost: a\r\n"
                               b"Transfer-Encoding: chunked\r\n\r\n")
            wait_until(lambda: any(gateway.is_silent for gateway in deployment.gateways),
                       "the host is silent")
            connection.sendall(b"1\r\na\r\n")
            assert connection.recv(12) == b""


@pytest.mark.parametrize("is_budget_spent", [False, pytest.param(True, marks=pytest.mark.xfail(
    reason="without short heartbeats, nginx ends the stream of a silent host only after 18 s",
    raises=TimeoutError, strict=True))])
def test_nginx_ends_the_event_stream_of_a_silent_host(deployment: Deployment,
                                                      is_budget_spent: bool) -> None:
    for gateway in deployment.gateways:
        gateway.is_budget_spent = is_budget_spent
    with (deployment.run_nginx(),
          socket.create_connection(deployment.http_address, timeout=5) as connection):
        connection.sendall(b"GET /v1/sales/silence/events HTTP/1.0\r\n\r\n")
        assert connection.makefile("rb").read().startswith(b"HTTP/1.1 200")


@pytest.mark.parametrize("is_budget_spent, requested_interval, expected_interval", [
    (False, None, "2000"), (False, "250", "250"), (False, "15000", "2000"), (True, None, None)])
def test_nginx_requests_heartbeats_within_its_read_timeout(
        deployment: Deployment, is_budget_spent: bool, requested_interval: str | None,
        expected_interval: str | None) -> None:
    for gateway in deployment.gateways:
        gateway.is_budget_spent = is_budget_spent
    connection = http.client.HTTPConnection(*deployment.http_address, timeout=TIMEOUT_SECONDS)
    with deployment.run_nginx(), closing(connection):
        connection.request("GET", "/v1/events", headers=(
            {"Heartbeat-Interval-Ms": requested_interval} if requested_interval else {}))
        assert connection.getresponse().status == 200
    assert [interval for gateway in deployment.gateways
            for interval in gateway.heartbeat_intervals] == [expected_interval]


def test_haproxy_ends_resp_connections_of_unready_but_not_draining_gateways(
        plan_cluster: Callable[..., Cluster]) -> None:
    cluster = plan_cluster(gateways=2, shards=1)
    cluster.config_path.write_text("drain_period_ms = 60000\n" + cluster.config_path.read_text())
    cluster.start_cluster()
    gateways = [(cluster.get_address(node_id), cluster.get_address(node_id, "resp_port"))
                for node_id in cluster.list_nodes("gateway")]
    address = (cluster.host, 5379)
    command = f"AUTH {cluster.read_token('client')}\r\n".encode()

    def is_served(connection: socket.socket) -> bool:
        try:
            connection.sendall(command)
            return connection.recv(64) == b"+OK\r\n"
        except ConnectionError:
            return False

    with run_haproxy_example(gateways, (cluster.host, 5080), address), ExitStack() as stack:
        def connect_clients() -> list[socket.socket]:
            return [stack.enter_context(socket.create_connection(address, TIMEOUT_SECONDS))
                    for _ in range(4)]

        old_connections = connect_clients()
        assert all(map(is_served, old_connections))
        cluster.send_signal(signal.SIGTERM, "gateway-0")
        # Longer than the four failed checks that mark a gateway as down.
        time.sleep(3)
        new_connections = connect_clients()
        assert all(map(is_served, old_connections + new_connections))
        cluster.stop_node("gateway-0")
        assert all(map(is_served, new_connections))

        cluster.kill_nodes(*cluster.list_nodes("combiner"))
        wait_until(lambda: not any(map(is_served, new_connections)),
                   "HAProxy ends the connections of gateway-1", timeout=20)


def test_haproxy_uses_a_draining_gateway_if_no_other_is_ready(plan_cluster: PlanCluster) -> None:
    cluster = plan_cluster("--combiners", 0, gateways=2, shards=1)
    cluster.config_path.write_text("drain_period_ms = 60000\n" + cluster.config_path.read_text())
    cluster.start_cluster()
    gateways = [(cluster.get_address(node_id), cluster.get_address(node_id, "resp_port"))
                for node_id in cluster.list_nodes("gateway")]
    http_address, resp_address = (cluster.host, 5080), (cluster.host, 5379)
    with run_haproxy_example(gateways, http_address, resp_address):
        cluster.kill_nodes("gateway-0")
        cluster.send_signal(signal.SIGTERM, "gateway-1")
        # Longer than the four failed checks that mark a gateway as down.
        time.sleep(3)
        assert cluster.send_request("GET", "/v1/status", address=http_address).status == 200
        with socket.create_connection(resp_address, TIMEOUT_SECONDS) as connection:
            connection.sendall(f"AUTH {cluster.read_token('client')}\r\n".encode())
            assert connection.recv(64) == b"+OK\r\n"
        cluster.kill_nodes("gateway-1")


def test_haproxy_does_not_hold_an_event(plan_cluster: PlanCluster) -> None:
    cluster = start_small_cluster(plan_cluster)
    sale = cluster.create_sale(1)
    # After the alarm, a new stream needs no request to the root.
    cluster.claim_seat(sale, "winner")
    gateway = (cluster.get_address("gateway-0"), cluster.get_address("gateway-0", "resp_port"))
    address = (cluster.host, 5080)

    def measure_event_delay() -> float:
        with closing(http.client.HTTPConnection(*address, timeout=TIMEOUT_SECONDS)) as connection:
            start_time = time.monotonic()
            connection.request("GET", f"/v1/sales/{sale}/events",
                               headers={"Authorization": f"Bearer {cluster.read_token('client')}"})
            is_stream = connection.getresponse().readline().startswith(b": state")
            return time.monotonic() - start_time if is_stream else math.inf

    with run_haproxy_example([gateway] * 2, address, (cluster.host, 5379)):
        wait_until(lambda: measure_event_delay() < 0.15, "an event takes under 150 ms", timeout=20)
