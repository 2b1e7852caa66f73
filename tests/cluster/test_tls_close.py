"""TLS clients that send close_notify with a claim in flight."""

import asyncio
import json
import socket
import ssl
import time
from collections.abc import Callable
from contextlib import suppress
from typing import TypeVar

import pytest

from api_clients import encode_http_claim
from local_cluster import TIMEOUT_SECONDS, Cluster, wait_until

Result = TypeVar("Result")
each_version = pytest.mark.parametrize("version", [ssl.TLSVersion.TLSv1_2, ssl.TLSVersion.TLSv1_3])


@pytest.fixture
def cluster(plan_cluster: Callable[..., Cluster]) -> Cluster:
    cluster = plan_cluster("--combiners", 0, gateways=1, shards=1)
    cluster.config_path.write_text("tls_on_loopback = true\n" + cluster.config_path.read_text())
    cluster.start_nodes(*cluster.nodes)
    cluster.run_command("init", "--timeout", 60)
    cluster.run_command("sale", "create", "show", "--capacity", 10)
    return cluster


def create_context(cluster: Cluster) -> ssl.SSLContext:
    return ssl.create_default_context(cafile=cluster.secrets_directory / "ca.crt")


def read_counts(cluster: Cluster) -> dict[str, int]:
    return json.loads(cluster.run_command("sale", "show", "show", "--json").stdout)


class TlsClient:
    """Unlike SSLSocket, this can read after it has sent close_notify."""

    def __init__(self, cluster: Cluster, port_name: str, version: ssl.TLSVersion) -> None:
        context = create_context(cluster)
        context.maximum_version = version
        address = cluster.get_address("gateway-0", port_name)
        self.socket = socket.create_connection(address, TIMEOUT_SECONDS)
        self.input, self.output = ssl.MemoryBIO(), ssl.MemoryBIO()
        self.session = context.wrap_bio(self.input, self.output, server_hostname=address[0])
        self.complete_call(self.session.do_handshake)

    def complete_call(self, call: Callable[[], Result]) -> Result:
        while True:
            try:
                return call()
            except ssl.SSLWantReadError:
                self.flush_output()
                received = self.socket.recv(1 << 16)
                assert received, "the connection ended without close_notify"
                self.input.write(received)

    def flush_output(self) -> None:
        if self.output.pending:
            self.socket.sendall(self.output.read())

    def send_close_notify(self) -> None:
        with suppress(ssl.SSLWantReadError):
            self.session.unwrap()
        self.flush_output()

    def read_until_closed(self) -> bytes:
        text = b""
        with suppress(ssl.SSLZeroReturnError):
            while chunk := self.complete_call(self.session.read):
                text += chunk
        return text


def test_seat_of_a_client_that_has_sent_close_notify_is_not_acknowledged(cluster: Cluster) -> None:
    async def claim_and_close() -> None:
        _, writer = await asyncio.open_connection(*cluster.get_address(),
                                                  ssl=create_context(cluster))
        with cluster.pause_nodes(*cluster.list_nodes("shard")):
            writer.write(encode_http_claim(cluster, "show", "a"))
            await asyncio.sleep(0.05)
            writer.close()
            await asyncio.sleep(0.05)
        await asyncio.sleep(1)

    asyncio.run(claim_and_close())
    counts = read_counts(cluster)
    assert counts["count"] == counts["unconfirmed"]


@each_version
@pytest.mark.parametrize("port_name", ["http_port", "resp_port"])
def test_close_notify_behind_unread_requests_prevents_the_acknowledgement(
        cluster: Cluster, port_name: str, version: ssl.TLSVersion) -> None:
    token = cluster.read_token("admin")
    if port_name == "http_port":
        # The gateway stops reading at the request that follows a pending page.
        claim = encode_http_claim(cluster, "show", "a")
        request = (f"GET /v1/sales/show/seats HTTP/1.1\r\nHost: test\r\n"
                   f"Authorization: Bearer {token}\r\n\r\n").encode()
    else:
        # It also stops at 128 KiB of queued replies.
        claim = f"AUTH {token}\r\nSALE.CLAIM show a\r\n".encode()
        request = b"*2\r\n$4\r\nECHO\r\n$20000\r\n" + b"x" * 20_000 + b"\r\n"
    client = TlsClient(cluster, port_name, version)
    with client.socket:
        with cluster.pause_nodes(*cluster.list_nodes("shard")):
            client.session.write(claim + request * 8)
            client.flush_output()
            time.sleep(0.05)
            client.session.write(request)
            client.send_close_notify()
        time.sleep(1)
        counts = read_counts(cluster)
    assert counts["count"] == counts["unconfirmed"]


@each_version
@pytest.mark.parametrize("has_fin", [False, True])
def test_half_closed_client_gets_its_seat(cluster: Cluster, has_fin: bool,
                                          version: ssl.TLSVersion) -> None:
    client = TlsClient(cluster, "http_port", version)
    with client.socket:
        with cluster.pause_nodes("gateway-0"):
            client.session.write(encode_http_claim(cluster, "show", "a"))
            client.send_close_notify()
            if has_fin:
                client.socket.shutdown(socket.SHUT_WR)
        reply = client.read_until_closed()
    assert reply.startswith(b"HTTP/1.1 200 ") and b'"seat":1,' in reply
    expected = {"count": 1, "gaps": 0, "unconfirmed": 0 if has_fin else 1}
    wait_until(lambda: expected.items() <= read_counts(cluster).items(), f"a read has {expected}")
