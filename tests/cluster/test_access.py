"""Tokens and roles on a real cluster."""

import os
import signal
import subprocess

import pytest
import redis

from api_clients import (EventStream, connect_redis, connect_socket, get_error, read_sale,
                         receive_until_closed)
from local_cluster import BINARY, wait_until

ANY_ROLE = {"client", "monitor", "auditor", "admin"}
ROUTES = [
    ("POST", "/v1/sales/{}/claims", {"client", "admin"}),
    ("GET", "/v1/sales/{}/claims/a", {"client", "auditor", "admin"}),
    ("GET", "/v1/sales/{}", ANY_ROLE),
    ("GET", "/v1/sales/{}/events", ANY_ROLE),
    ("GET", "/v1/status", ANY_ROLE),
    ("GET", "/v1/traces", ANY_ROLE),
    ("GET", "/v1/usage", ANY_ROLE),
    ("GET", "/metrics", ANY_ROLE),
    ("GET", "/v1/sales", {"monitor", "auditor", "admin"}),
    ("PUT", "/v1/sales/{}", {"admin"}),
    ("DELETE", "/v1/sales/{}", {"admin"}),
    ("POST", "/v1/sales/{}/pause", {"admin"}),
    ("POST", "/v1/sales/{}/resume", {"admin"}),
    ("POST", "/v1/sales/{}/close", {"admin"}),
    ("POST", "/v1/sales/{}/claims/a/void", {"client", "admin"}),
    ("POST", "/v1/sales/{}/void", {"client", "admin"}),
    ("GET", "/v1/sales/{}/seats", {"auditor", "admin"}),
]


def add_token(cluster, name):
    (cluster.secrets_directory / f"{name}.token").write_text(os.urandom(16).hex() + "\r\n")
    cluster.send_signal(signal.SIGHUP, "gateway-0")
    wait_until(lambda: cluster.send_request("GET", "/v1/status", token=name).status == 200,
               f"{name}.token is loaded")
    return name


@pytest.fixture(scope="module")
def token_names(shared_cluster):
    return {role: add_token(shared_cluster, f"test.{role}") for role in ANY_ROLE}


@pytest.mark.parametrize("method, pattern, allowed_roles", ROUTES)
def test_route_needs_a_token_with_an_allowed_role(shared_cluster, token_names, method, pattern,
                                                  allowed_roles):
    path = pattern.format("missing")
    for headers in ({}, {"Authorization": "Bearer " + "0" * 64}, {"Authorization": "Bearer"}):
        response = shared_cluster.send_request(method, path, token=None, headers=headers)
        assert get_error(response) == (401, "unauthorized")
        assert response.headers["WWW-Authenticate"].startswith("Bearer")
    for role, name in token_names.items():
        status = shared_cluster.send_request(method, path, token=name).status
        assert status != 401 and (status != 403) == (role in allowed_roles)


def test_export_needs_only_the_auditor_token(cluster):
    sale = cluster.create_sale(5)
    cluster.claim_seat(sale, "a")
    (cluster.secrets_directory / "admin.token").unlink()
    assert cluster.export_seats(sale) == {"a": 1}


def test_other_nodes_serve_no_sales_and_protect_their_status(shared_cluster):
    for role in ("root", "shard", "combiner"):
        node_id = shared_cluster.list_nodes(role)[0]
        for path, token, status in [("/healthz", None, 200), ("/v1/status", None, 401),
                                    ("/metrics", None, 401), ("/v1/sales", "admin", 404)]:
            assert shared_cluster.send_request(
                "GET", path, node_id=node_id, token=token).status == status


def test_resp_needs_a_token_with_an_allowed_role(shared_cluster, token_names):
    sale = shared_cluster.create_sale(5)
    with pytest.raises(redis.AuthenticationError):
        connect_redis(shared_cluster, None).execute_command("SALE.CLAIM", sale, "a")
    with pytest.raises(redis.exceptions.NoPermissionError):
        connect_redis(shared_cluster, token_names["monitor"]).execute_command(
            "SALE.CLAIM", sale, "a")
    with pytest.raises(redis.exceptions.NoPermissionError):
        connect_redis(shared_cluster, "client").execute_command("SALE.CREATE", "other", 1)
    assert read_sale(shared_cluster, sale)["granted"] == 0


def test_revocation_ends_connections_and_refuses_the_token(shared_cluster):
    sale = shared_cluster.create_sale(5)
    name = add_token(shared_cluster, "former.client")
    token = shared_cluster.read_token(name)
    stream = EventStream(shared_cluster, shared_cluster.get_address(), sale, name)
    other_stream = EventStream(shared_cluster, shared_cluster.get_address(), sale)
    with connect_socket(shared_cluster, "resp_port") as connection:
        connection.sendall(f"AUTH {token}\r\n".encode())
        assert connection.recv(100) == b"+OK\r\n"
        (shared_cluster.secrets_directory / f"{name}.token").unlink()
        shared_cluster.send_signal(signal.SIGHUP, "gateway-0")
        assert receive_until_closed(connection) == b""
    assert stream.read_event() is None
    assert shared_cluster.send_request("GET", f"/v1/sales/{sale}", token=None,
                                       headers={"Authorization": f"Bearer {token}"}).status == 401
    shared_cluster.send_with_retries("POST", f"/v1/sales/{sale}/pause")
    assert other_stream.read_event() == "paused"


def test_secrets_are_private_and_never_logged(cluster):
    paths = [*cluster.secrets_directory.glob("*.token"), *cluster.secrets_directory.glob("*.key")]
    assert {path.stat().st_mode & 0o777 for path in paths} == {0o600}
    secrets = [max(path.read_text().splitlines(), key=len) for path in paths]
    wrong_token = os.urandom(16).hex()

    cluster.claim_seat(cluster.create_sale(1), "a")
    cluster.send_request("GET", "/v1/sales", token=None,
                         headers={"Authorization": f"Bearer {wrong_token}"})
    with connect_socket(cluster, "resp_port") as connection:
        connection.sendall(f"AUTH {wrong_token}\r\nAUTH {cluster.read_token('admin')} '\n".encode())
        assert receive_until_closed(connection).startswith(b"-NOAUTH")
    (cluster.secrets_directory / "broken.admin.token").write_text(f"{wrong_token}\nsecond line")
    cluster.send_signal(signal.SIGHUP)
    wait_until(lambda: "broken.admin.token" in cluster.get_log_path("gateway-0").read_text(),
               "the invalid file is logged")

    texts = [cluster.get_log_path(node_id).read_text() for node_id in cluster.nodes]
    texts += [str(cluster.send_request("GET", path).body) for path in ("/metrics", "/v1/status")]
    assert not [secret for secret in [*secrets, wrong_token] if secret in "".join(texts)]


def test_executable_is_position_independent():
    header = subprocess.check_output(["readelf", "--dynamic", BINARY], text=True)
    assert "Flags: NOW PIE" in header
