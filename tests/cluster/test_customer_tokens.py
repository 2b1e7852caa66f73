"""Customer tokens and CORS against real gateways. tests/unit/api has every refusal."""

import base64
import hmac
import json
import time
from typing import Any

from api_clients import get_error
from local_cluster import Cluster, run_tallytree, wait_until
from test_reload import reload_node

ORIGIN = "https://shop.example"


def encode_part(data: bytes) -> str:
    return base64.urlsafe_b64encode(data).rstrip(b"=").decode()


def sign_token(cluster: Cluster, key_name: str, customer: str) -> str:
    key = (cluster.secrets_directory / f"{key_name}.signing-key").read_bytes().strip()
    parts = [{"alg": "HS256", "kid": key_name},
             {"sub": customer, "aud": "world", "exp": int(time.time()) + 600}]
    text = ".".join(encode_part(json.dumps(part).encode()) for part in parts)
    return f"{text}.{encode_part(hmac.digest(key, text.encode(), 'sha256'))}"


def send_as_customer(cluster: Cluster, token: str, method: str, path: str, body: Any = None,
                     key: str = "") -> Any:
    headers = {"Authorization": f"Bearer {token}", "Origin": ORIGIN, "Idempotency-Key": key}
    return cluster.send_with_retries(method, path, body, token=None, headers=headers)


def allow_origin(cluster: Cluster) -> None:
    text = cluster.config_path.read_text()
    cluster.config_path.write_text(f'allowed_origins = ["{ORIGIN}"]\n{text}')


def test_a_customer_buys_seats_while_the_key_rotates(plan_cluster: Any) -> None:
    cluster = plan_cluster("--combiners", 0, gateways=1, shards=1)
    cluster.start_cluster()
    cluster.send_with_retries("PUT", "/v1/tours/world", {"max_per_customer": 4})
    sale = cluster.create_sale(10, tour="world", hold_seconds=600, max_quantity=4)
    cluster.run_command("secrets", "add-signing-key", "old")
    old_token = sign_token(cluster, "old", "ann")
    availability_path = "/v1/tours/world/availability"
    assert send_as_customer(cluster, old_token, "GET", availability_path).status == 401
    assert "gateway-0 differs" in cluster.run_command("status", check=False).stdout
    allow_origin(cluster)
    reload_node(cluster, "gateway-0")
    cluster.wait_until_healthy()
    wait_until(lambda: send_as_customer(cluster, old_token, "GET", availability_path).status == 200,
               "the gateway knows the tour")

    def claim_seats(token: str, key: str, quantity: int) -> Any:
        response = send_as_customer(cluster, token, "POST", "/v1/tours/world/claims",
                                    {"sales": [sale], "quantity": quantity}, key)
        assert response.headers["Access-Control-Allow-Origin"] == ORIGIN
        return response

    def change_hold(token: str, key: str, action: str, body: Any = None) -> Any:
        return send_as_customer(cluster, token, "POST", f"/v1/sales/{sale}/claims/{key}/{action}",
                                body)

    assert claim_seats(old_token, "{ann}1", 3).body["seat"] == 1
    assert get_error(claim_seats(old_token, "{ann}2", 2)) == (409, "customer_limit")
    assert change_hold(old_token, "{ann}1", "release").body["status"] == "released"

    cluster.run_command("secrets", "add-signing-key", "new")
    cluster.run_command("secrets", "revoke-signing-key", "old")
    reload_node(cluster, "gateway-0")
    assert get_error(claim_seats(old_token, "{ann}2", 2)) == (401, "unauthorized")
    token = sign_token(cluster, "new", "ann")
    confirmation = {"expires_at": claim_seats(token, "{ann}2", 2).body["expires_at"]}
    assert get_error(change_hold(token, "{ann}2", "confirm", confirmation)) == (403, "forbidden")
    path = f"/v1/sales/{sale}/claims/{{ann}}2"
    assert cluster.send_with_retries("POST", f"{path}/confirm", confirmation).status == 200
    assert get_error(change_hold(token, "{ann}2", "release")) == (409, "confirmed")
    assert send_as_customer(cluster, token, "GET", path).body["status"] == "confirmed"


def test_only_the_hosts_of_gateways_get_a_signing_key(tmp_path: Any) -> None:
    run_tallytree("plan", "--out", tmp_path, "--gateways", 1, "--hosts", "a.test,b.test,c.test")
    config_path = tmp_path / "cluster.toml"
    config_path.write_text(f'allowed_origins = ["{ORIGIN}"]\n{config_path.read_text()}')

    def list_key_directories(*arguments: str) -> list[Any]:
        run_tallytree("secrets", *arguments, "--config", config_path)
        return [path.parent for path in tmp_path.glob("hosts/*/secrets/*.signing-key")]

    [directory] = list_key_directories("add-signing-key", "shop")
    assert (directory / "gateway-0.key").exists()
    assert ORIGIN in (directory.parent / "cluster.toml").read_text()
    for name, cause in [("shop", "already exists"), ("../shop", "invalid signing key name")]:
        assert cause in run_tallytree("secrets", "add-signing-key", name, "--config", config_path,
                                      check=False).stderr
    assert list_key_directories("revoke-signing-key", "shop") == []
