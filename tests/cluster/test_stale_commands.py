"""An attempt of a `sale` command that gets no reply must not take effect unnoticed."""

import json
import re
import socket
import subprocess
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path

import pytest

from api_clients import format_future_time
from local_cluster import Cluster, Response, generate_loopback_address, run_tallytree

Attempt = Callable[[], Response]
Result = subprocess.CompletedProcess[str]
UNKNOWN_OUTCOME = "outcome is unknown"


def write_config(cluster: Cluster, name: str, addresses: list[tuple[str, int]]) -> Path:
    """Writes a copy of cluster.toml in which gateway N has the HTTP address addresses[N]."""
    tables = cluster.config_path.read_text().split("[[node]]")
    for index, (host, port) in enumerate(addresses):
        position = next(position for position, table in enumerate(tables)
                        if f'id = "gateway-{index}"' in table)
        table = re.sub(r"(?m)^host = .*", f'host = "{host}"', tables[position])
        tables[position] = re.sub(r"(?m)^http_port = .*", f"http_port = {port}", table)
    path = cluster.directory / name
    path.write_text("[[node]]".join(tables))
    return path


@contextmanager
def run_proxy(cluster: Cluster, intercept: Callable[[Attempt], Response | None]) -> Iterator[Path]:
    """Yields a config whose gateways are proxies. The first request other than a GET goes to
    intercept, and its connection closes without a reply unless that returns one."""
    interceptors = [intercept]

    class Handler(BaseHTTPRequestHandler):
        def forward_request(self) -> None:
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            headers = {name: value for name, value in self.headers.items()
                       if name == "Sale-Version"}

            def send_attempt() -> Response:
                response: Response = cluster.send_with_retries(
                    self.command, self.path, json.loads(body) if body else None, headers=headers)
                return response

            is_intercepted = self.command != "GET" and interceptors
            if response := interceptors.pop()(send_attempt) if is_intercepted else send_attempt():
                self.send_response(response.status)
                self.end_headers()
                self.wfile.write(json.dumps(response.body).encode())

    for method in ("GET", "PUT", "PATCH", "POST", "DELETE"):
        setattr(Handler, f"do_{method}", Handler.forward_request)
    servers = [HTTPServer((cluster.host, 0), Handler) for _ in cluster.list_nodes("gateway")]
    for server in servers:
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
    try:
        yield write_config(cluster, "proxied.toml",
                           [(cluster.host, server.server_port) for server in servers])
    finally:
        for server in servers:
            server.shutdown()
            server.server_close()


def run_intercepted(cluster: Cluster, intercept: Callable[[Attempt], Response | None],
                    *arguments: object) -> Result:
    with run_proxy(cluster, intercept) as config_path:
        result: Result = run_tallytree("sale", *arguments, "--config", config_path, check=False)
        return result


def run_delayed(cluster: Cluster, *arguments: object) -> tuple[Result, Attempt]:
    """Returns the command's result, and its first attempt, which no gateway has seen."""
    attempts: list[Attempt] = []
    return run_intercepted(cluster, attempts.append, *arguments), attempts[0]


def read_field(cluster: Cluster, sale: str, field: str) -> object:
    return cluster.send_with_retries("GET", f"/v1/sales/{sale}").body[field]


def create_paused_sale(cluster: Cluster) -> str:
    sale: str = cluster.create_sale(10)
    cluster.run_command("sale", "pause", sale)
    return sale


def test_delayed_resume_does_not_undo_a_pause(shared_cluster: Cluster) -> None:
    sale = create_paused_sale(shared_cluster)
    result, send_attempt = run_delayed(shared_cluster, "resume", sale)
    assert result.returncode == 0, result.stderr
    shared_cluster.run_command("sale", "pause", sale)
    assert send_attempt().status == 412
    assert read_field(shared_cluster, sale, "state") == "paused"


def test_delayed_creation_does_not_undo_an_edit(shared_cluster: Cluster) -> None:
    result, send_attempt = run_delayed(shared_cluster, "create", "edited", "--capacity", 100,
                                       "--opens-at", format_future_time(3600))
    assert result.returncode == 0, result.stderr
    shared_cluster.run_command("sale", "edit", "edited", "--capacity", 10)
    assert send_attempt().status == 412
    assert read_field(shared_cluster, "edited", "capacity") == 10


def test_refused_deletion_does_not_delete_after_the_close(shared_cluster: Cluster) -> None:
    sale = shared_cluster.create_sale(10)
    result, send_attempt = run_delayed(shared_cluster, "delete", sale)
    assert result.returncode == 1 and "invalid_state" in result.stderr
    shared_cluster.run_command("sale", "close", sale)
    assert send_attempt().status == 412
    assert read_field(shared_cluster, sale, "state") == "closed"


def test_retry_does_not_undo_a_pause_that_followed_the_first_attempt(
        shared_cluster: Cluster) -> None:
    sale = create_paused_sale(shared_cluster)

    def pause_after(send_attempt: Attempt) -> None:
        send_attempt()
        shared_cluster.run_command("sale", "pause", sale)

    result = run_intercepted(shared_cluster, pause_after, "resume", sale)
    assert result.returncode == 1 and UNKNOWN_OUTCOME in result.stderr
    assert read_field(shared_cluster, sale, "state") == "paused"


def test_command_succeeds_after_a_concurrent_change(shared_cluster: Cluster) -> None:
    sale = create_paused_sale(shared_cluster)

    def edit_before(send_attempt: Attempt) -> Response:
        shared_cluster.run_command("sale", "edit", sale, "--capacity", 20)
        return send_attempt()

    result = run_intercepted(shared_cluster, edit_before, "resume", sale)
    assert result.returncode == 0, result.stderr
    assert read_field(shared_cluster, sale, "state") == "open"


def test_deletion_with_a_lost_reply_succeeds_only_for_an_existing_sale(
        shared_cluster: Cluster) -> None:
    def drop_reply(send_attempt: Attempt) -> None:
        send_attempt()

    sale = shared_cluster.create_sale(10)
    shared_cluster.run_command("sale", "close", sale)
    result = run_intercepted(shared_cluster, drop_reply, "delete", sale, "--json")
    assert result.returncode == 0, result.stderr
    assert json.loads(result.stdout) == {"sale": sale, "state": "deleted"}
    result = run_intercepted(shared_cluster, drop_reply, "delete", "misspelled")
    assert result.returncode == 1 and "unknown_sale" in result.stderr
    assert UNKNOWN_OUTCOME not in result.stderr


def test_release_with_a_pending_attempt_reports_only_final_refusals(
        shared_cluster: Cluster) -> None:
    sale = shared_cluster.create_sale(10, hold_seconds=3600, waitlist_capacity=0)
    result, _ = run_delayed(shared_cluster, "release", sale, "key")
    assert result.returncode == 1 and UNKNOWN_OUTCOME in result.stderr
    shared_cluster.run_command("sale", "void", sale, "key")
    result, _ = run_delayed(shared_cluster, "release", sale, "key")
    assert result.returncode == 1 and "voided" in result.stderr
    assert UNKNOWN_OUTCOME not in result.stderr


def test_refused_connection_leaves_the_outcome_known(shared_cluster: Cluster) -> None:
    sale = shared_cluster.create_sale(10, hold_seconds=3600, waitlist_capacity=0)
    config_path = write_config(shared_cluster, "refused.toml",
                               [(shared_cluster.host, port) for port in (1, 2)])
    for _ in range(10):
        result = run_tallytree("sale", "release", sale, "key", "--config", config_path, check=False)
        assert "no_seat" in result.stderr and UNKNOWN_OUTCOME not in result.stderr


@pytest.mark.parametrize("version, status", [
    ("1", 412), (str(2**64 - 1), 412), (str(2**64), 400), ("-1", 400), ("", 400), ("1, 2", 400)])
def test_wrong_version_changes_nothing(shared_cluster: Cluster, version: str, status: int) -> None:
    sale = shared_cluster.create_sale(10)
    response = shared_cluster.send_with_retries("POST", f"/v1/sales/{sale}/close",
                                                headers={"Sale-Version": version})
    assert response.status == status
    assert read_field(shared_cluster, sale, "state") == "open"


def test_command_leaves_a_silent_host_after_one_attempt(
        plan_cluster: Callable[..., Cluster]) -> None:
    cluster = plan_cluster(gateways=12, shards=1)
    silent_ids = [f"gateway-{index}" for index in range(11)]
    cluster.start_nodes(*(node_id for node_id in cluster.nodes if node_id not in silent_ids))
    # These accept connections and never read them.
    host = generate_loopback_address()
    listeners = [socket.create_server((host, 0)) for _ in silent_ids]
    try:
        config_path = write_config(cluster, "silent.toml",
                                   [listener.getsockname() for listener in listeners])
        cluster.run_command("init", "--timeout", 60)
        cluster.wait_until_ready("gateway-11")
        with ThreadPoolExecutor(8) as executor:
            results = executor.map(
                lambda index: run_tallytree("sale", "create", f"tour-{index}", "--capacity", 1,
                                            "--config", config_path, check=False), range(8))
        assert [result.stderr for result in results] == [""] * 8
    finally:
        for listener in listeners:
            listener.close()


def test_repeated_settings_fence_edits_but_no_pause(shared_cluster: Cluster) -> None:
    path = f"/v1/sales/{shared_cluster.create_sale(10)}"
    version = shared_cluster.send_with_retries("GET", f"{path}/version").body["version"]
    for _ in range(2):
        assert shared_cluster.send_with_retries("PUT", path, {"capacity": 10}).status == 200
    statuses = [
        shared_cluster.send_with_retries(*request, headers={"Sale-Version": str(version)}).status
        for request in (("PATCH", path, {"capacity": 20}), ("POST", f"{path}/pause"),
                        ("POST", f"{path}/resume"))]
    assert statuses == [412, 200, 412]
