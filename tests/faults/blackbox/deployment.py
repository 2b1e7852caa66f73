"""A cluster as described by cluster.toml, with blocking HTTP requests to its nodes."""

import http.client
import ipaddress
import json
import ssl
import time
import tomllib
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import Any

from .history import Ledger, LedgerRow, parse_ledger_rows

MESSAGE_BOUND_PER_SECOND = 20_000
REQUEST_ERRORS = (OSError, http.client.HTTPException)
_EXPORT_PAGE_SIZE = 100_000


@dataclass(frozen=True)
class Node:
    id: str
    role: str
    host: str
    http_port: int
    resp_port: int
    shard: int | None


class Deployment:
    """Immutable after construction, and so thread-safe."""

    def __init__(self, config_path: Path) -> None:
        self.config_path = config_path
        config = tomllib.loads(config_path.read_text(encoding="utf-8-sig"))
        self.nodes = [
            Node(table["id"], table["role"], table["host"], table["http_port"],
                 table.get("resp_port", 0), table.get("shard"))
            for table in config["node"]]
        self.gateways = self.get_nodes("gateway")
        self._plaintext_clients = bool(config.get("plaintext_clients"))
        self._secrets_directory = config_path.parent / config.get("secrets_directory", "secrets")
        self.client_token = (self._secrets_directory / "client.token").read_text().strip()
        self.admin_token = (self._secrets_directory / "admin.token").read_text().strip()

    def get_nodes(self, role: str, shard: int | None = None) -> list[Node]:
        return [node for node in self.nodes
                if node.role == role and (shard is None or node.shard == shard)]

    def read_ca_certificate(self) -> str:
        return (self._secrets_directory / "ca.crt").read_text()

    @cached_property
    def _tls_context(self) -> ssl.SSLContext:
        return ssl.create_default_context(cadata=self.read_ca_certificate())

    def get_tls_context(self, node: Node) -> ssl.SSLContext | None:
        """Returns None if the client ports of `node` are plaintext."""
        try:
            is_loopback = ipaddress.ip_address(node.host).is_loopback
        except ValueError:
            is_loopback = node.host == "localhost"
        return None if is_loopback or self._plaintext_clients else self._tls_context

    def send_request(self, node: Node, method: str, path: str, body: object = None,
                     timeout: float = 10.0,
                     headers: dict[str, str] | None = None) -> tuple[int, Any]:
        """Returns the status code and the decoded body. Raises one of REQUEST_ERRORS."""
        context = self.get_tls_context(node)
        connection = (
            http.client.HTTPSConnection(node.host, node.http_port, timeout=timeout, context=context)
            if context else http.client.HTTPConnection(node.host, node.http_port, timeout=timeout))
        try:
            connection.request(method, path, None if body is None else json.dumps(body), {
                "Authorization": f"Bearer {self.admin_token}", "Content-Type": "application/json",
                **(headers or {})})
            response = connection.getresponse()
            content = response.read()
            is_json = "json" in response.getheader("Content-Type", "")
            return response.status, json.loads(content) if is_json else content.decode()
        finally:
            connection.close()

    def call_api(self, method: str, path: str, body: object = None, timeout: float = 30.0,
                 headers: dict[str, str] | None = None) -> Any:
        """Retries through successive gateways until a 2xx reply; raises on a final error."""
        deadline = time.monotonic() + timeout
        attempt_count = 0
        while True:
            gateway = self.gateways[attempt_count % len(self.gateways)]
            attempt_count += 1
            try:
                status, reply = self.send_request(gateway, method, path, body, headers=headers)
            except REQUEST_ERRORS as error:
                status, reply = 503, repr(error)
            if status < 300:
                return reply
            if status not in (429, 503) or time.monotonic() > deadline:
                raise RuntimeError(f"{method} {path} at {gateway.id}: status {status}, {reply}")
            time.sleep(0.05)

    def create_sale(self, sale: str, capacity: int, max_quantity: int = 1) -> None:
        self.call_api("PUT", f"/v1/sales/{sale}",
                      {"capacity": capacity, "max_quantity": max_quantity})

    def fetch_status(self, node: Node, timeout: float = 2.0) -> dict[str, Any]:
        """Returns /v1/status of `node`, or an empty dictionary if it does not answer."""
        try:
            status, reply = self.send_request(node, "GET", "/v1/status", timeout=timeout)
        except REQUEST_ERRORS:
            return {}
        return dict(reply) if status == 200 else {}

    def is_ready(self, node: Node) -> bool:
        try:
            return self.send_request(node, "GET", "/readyz", timeout=2.0)[0] == 200
        except REQUEST_ERRORS:
            return False

    def fetch_rows(self, sale: str, gaps_only: bool = False) -> list[LedgerRow]:
        rows: list[LedgerRow] = []
        after = 0
        while after is not None:
            page = self.call_api("GET", f"/v1/sales/{sale}/seats?after={after}"
                                 f"&limit={_EXPORT_PAGE_SIZE}" + "&gaps=true" * gaps_only)
            rows += parse_ledger_rows(page["seats"])
            after = page["next_after"]
        return rows

    def fetch_ledger(self, sale: str) -> Ledger:
        """Exports `sale` between two equal reads. Precondition: its traffic has stopped."""
        for _ in range(10):
            summary = self.call_api("GET", f"/v1/sales/{sale}")
            rows = self.fetch_rows(sale)
            gap_report = [row.seat for row in self.fetch_rows(sale, gaps_only=True)]
            if self.call_api("GET", f"/v1/sales/{sale}") == summary:
                return Ledger(summary, rows, gap_report)
        raise RuntimeError(f"sale {sale} changed during each of 10 exports; stop its traffic")
