"""`status` fails, and names the node, while a node has not loaded the current secrets."""

import hashlib
import json
import shutil
import subprocess

import pytest

from local_cluster import BINARY
from test_reload import get_cluster_status, reissue_certificate, reload_node

STALE_NODE_ID = "gateway-1"


def reload_other_nodes(cluster):
    for node_id in cluster.nodes:
        if node_id != STALE_NODE_ID:
            reload_node(cluster, node_id)


def assert_reported_until_reload(cluster, expected_kind):
    reload_other_nodes(cluster)
    result = cluster.run_command("status", "--json", check=False)
    problems = [text for text in json.loads(result.stdout)["problems"] if " differs from " in text]
    assert result.returncode == 1 and len(problems) == 1, result.stdout
    assert problems[0].startswith(STALE_NODE_ID) and f"in its {expected_kind};" in problems[0]
    reload_node(cluster, STALE_NODE_ID)
    cluster.wait_until_healthy()


def test_each_secrets_command_is_reported_until_the_reload(cluster):
    for arguments, expected_kind in [
            (("add-token", "support.admin"), "tokens"),
            (("revoke-token", "support.admin"), "tokens"),
            (("rotate-token", "client"), "tokens"),
            (("rotate-token", "auditor"), "tokens"),
            (("add-ca",), "ca_certificates"),
            (("rotate-certificates",), "node_certificate"),
            (("remove-old-ca",), "ca_certificates")]:
        cluster.run_command("secrets", *arguments)
        assert_reported_until_reload(cluster, expected_kind)


def test_changed_role_of_a_token_is_reported(cluster):
    directory = cluster.secrets_directory
    (directory / "auditor.token").rename(directory / "auditor.client.token")
    assert_reported_until_reload(cluster, "tokens")


def test_replaced_client_certificate_is_reported(plan_cluster, monkeypatch):
    cluster = plan_cluster()
    directory = cluster.secrets_directory
    for extension in ("crt", "key"):
        shutil.copy(directory / f"gateway-0.{extension}", directory / f"public.{extension}")
    cluster.config_path.write_text(
        'tls_on_loopback = true\nclient_certificate_file = "secrets/public.crt"\n'
        'client_key_file = "secrets/public.key"\nclient_ca_file = "secrets/ca.crt"\n'
        + cluster.config_path.read_text())
    # Cluster.is_ready probes without TLS; wait_until_healthy covers the same.
    monkeypatch.setattr(cluster, "is_ready", lambda node_id: True)
    cluster.start_nodes(*cluster.nodes)
    cluster.run_command("init")
    cluster.wait_until_healthy()
    reissue_certificate(cluster, "public")
    assert_reported_until_reload(cluster, "client_certificate")


def test_revocation_that_no_node_has_loaded_is_reported(cluster):
    cluster.run_command("secrets", "rotate-token", "admin")
    problems = get_cluster_status(cluster)["problems"]
    assert {text.split()[0] for text in problems if "in its tokens" in text} == set(cluster.nodes)


@pytest.mark.parametrize("is_rotated", [False, True])
def test_nodes_are_compared_with_each_other_without_the_plan(cluster, tmp_path, is_rotated):
    directory = tmp_path / "monitoring"
    (directory / "secrets").mkdir(parents=True)
    shutil.copy(cluster.config_path, directory)
    shutil.copy(cluster.secrets_directory / "monitor.token", directory / "secrets")
    if is_rotated:
        cluster.run_command("secrets", "rotate-token", "admin")
        reload_other_nodes(cluster)
    result = subprocess.run([BINARY, "status", "--config", directory / "cluster.toml"],
                            capture_output=True, text=True, timeout=30)
    assert result.returncode == int(is_rotated), result
    assert (f"{STALE_NODE_ID} differs from other nodes" in result.stdout) == is_rotated


def test_status_shows_no_token_and_no_part_of_its_hash(shared_cluster):
    output = shared_cluster.run_command("status", "--json", check=False).stdout
    assert "secret_digests" in output
    for path in shared_cluster.secrets_directory.glob("*.token"):
        token = path.read_text().strip()
        assert token[:16] not in output
        assert hashlib.sha256(token.encode()).hexdigest()[:16] not in output
