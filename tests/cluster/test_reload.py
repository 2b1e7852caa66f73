"""Certificates and settings that a node refuses, or reports, at its start and on SIGHUP."""

import ipaddress
import shutil
import signal
from datetime import datetime, timedelta

import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID

from local_cluster import wait_until
from test_node import get_metrics, wait_until_logged

NODE_ID = "root-1"
DAY = timedelta(days=1)
PEM = serialization.Encoding.PEM


def reissue_certificate(cluster, name, *, start=-DAY, expiry=100 * DAY, extension=None,
                        signing_key=None):
    """Replaces name.crt. start and expiry are relative to now, and extension replaces its type."""
    path = cluster.secrets_directory / f"{name}.crt"
    previous = x509.load_pem_x509_certificate(path.read_bytes())
    now = datetime.utcnow()
    builder = x509.CertificateBuilder(
        previous.issuer, previous.subject, previous.public_key(), previous.serial_number,
        now + start, now + expiry)
    for entry in previous.extensions:
        is_replaced = type(entry.value) is type(extension)
        builder = builder.add_extension(extension if is_replaced else entry.value, entry.critical)
    signing_key = signing_key or serialization.load_pem_private_key(
        (cluster.secrets_directory / "ca.key").read_bytes(), None)
    path.write_bytes(builder.sign(signing_key, hashes.SHA256()).public_bytes(PEM))


def reload_node(cluster, node_id):
    """Returns once the reload has ended, with the certificates as its last part."""
    def count_reloads():
        text = cluster.get_log_path(node_id).read_text()
        return text.count("reloaded the certificates") + text.count("reload the certificates")
    previous_count = count_reloads()
    cluster.send_signal(signal.SIGHUP, node_id)
    wait_until(lambda: count_reloads() > previous_count, f"{node_id} has reloaded")


def get_cluster_status(cluster, *arguments):
    return cluster.run_json_command("status", *arguments, check=False)


def assert_reload_refused(cluster, expected_error):
    reload_node(cluster, NODE_ID)
    assert "tallytree_last_reload_successful 0\n" in get_metrics(cluster, NODE_ID)
    assert "tallytree_peer_disconnects_total 0\n" in get_metrics(cluster, NODE_ID)
    assert expected_error in str(get_cluster_status(cluster)["problems"])
    assert expected_error in str(get_cluster_status(cluster, "--safe-to-stop", NODE_ID)["reasons"])


@pytest.fixture
def restored_cluster(shared_cluster, tmp_path):
    """The shared cluster, which must be healthy again once its files are restored and reloaded."""
    secrets = shutil.copytree(shared_cluster.secrets_directory, tmp_path / "secrets")
    config = shared_cluster.config_path.read_text()
    yield shared_cluster
    shutil.copytree(secrets, shared_cluster.secrets_directory, dirs_exist_ok=True)
    shared_cluster.config_path.write_text(config)
    for node_id in shared_cluster.nodes:
        reload_node(shared_cluster, node_id)
    shared_cluster.wait_until_healthy()
    assert not get_cluster_status(shared_cluster).get("warnings")


@pytest.mark.parametrize("name, changes, expected_error", [
    (NODE_ID, {"start": -2 * DAY, "expiry": -DAY}, "expired at"),
    (NODE_ID, {"start": DAY}, "is not valid before"),
    ("ca", {"start": -2 * DAY, "expiry": -DAY}, "certificate has expired"),
    (NODE_ID, {"signing_key": ec.generate_private_key(ec.SECP256R1())}, "signature failure"),
    (NODE_ID, {"extension": x509.ExtendedKeyUsage([ExtendedKeyUsageOID.SERVER_AUTH])}, "purpose"),
    (NODE_ID, {"extension": x509.ExtendedKeyUsage([ExtendedKeyUsageOID.CLIENT_AUTH])}, "purpose"),
    (NODE_ID, {"extension": x509.SubjectAlternativeName(
        [x509.IPAddress(ipaddress.ip_address("127.0.0.2"))])}, "not valid for the configured host"),
], ids=["expired", "future", "expired_ca", "signature", "server_only", "client_only", "host"])
def test_unusable_certificate_is_refused(restored_cluster, name, changes, expected_error):
    reissue_certificate(restored_cluster, name, **changes)
    assert_reload_refused(restored_cluster, expected_error)
    # The certificates are checked before the ports are bound.
    result = restored_cluster.run_command("node", "--id", NODE_ID, check=False)
    assert result.returncode == 1 and expected_error in result.stderr


@pytest.mark.parametrize("file_names, expected_error", [
    (["ca.crt"], "unable to get local issuer certificate"),
    ([f"{NODE_ID}.key"], "private key"),
    (["ca.crt", f"{NODE_ID}.crt", f"{NODE_ID}.key"], "share no CA")], ids=["ca", "key", "all"])
def test_files_of_another_cluster_are_refused(restored_cluster, plan_cluster, file_names,
                                              expected_error):
    other_cluster = plan_cluster()
    reissue_certificate(other_cluster, NODE_ID, extension=x509.SubjectAlternativeName(
        [x509.IPAddress(ipaddress.ip_address(restored_cluster.host))]))
    for name in file_names:
        shutil.copy(other_cluster.secrets_directory / name, restored_cluster.secrets_directory)
    assert_reload_refused(restored_cluster, expected_error)


def test_expired_operator_certificate_is_refused_before_the_restart(restored_cluster):
    cluster = restored_cluster
    reissue_certificate(cluster, "gateway-1", start=-2 * DAY, expiry=-DAY)
    config = cluster.config_path.read_text().replace(
        'id = "gateway-0"\n', 'id = "gateway-0"\nlisten = "0.0.0.0"\n')
    cluster.config_path.write_text(
        f'client_certificate_file = "{cluster.secrets_directory}/gateway-1.crt"\n'
        f'client_key_file = "{cluster.secrets_directory}/gateway-1.key"\n{config}')
    reload_node(cluster, "gateway-0")
    assert "clients would refuse the certificate" in cluster.get_log_path("gateway-0").read_text()


@pytest.mark.parametrize("name", [NODE_ID, "ca"])
def test_expiry_is_reported_ahead_of_time(restored_cluster, name):
    reissue_certificate(restored_cluster, name, expiry=3 * DAY + timedelta(hours=5.5))
    node_ids = sorted(restored_cluster.nodes) if name == "ca" else [NODE_ID]
    for node_id in node_ids:
        reload_node(restored_cluster, node_id)
    restored_cluster.wait_until_healthy()
    warnings = [f"{node_id} has a certificate that expires in 3 days and 5 hours"
                for node_id in node_ids]
    assert sorted(get_cluster_status(restored_cluster)["warnings"]) == warnings
    assert warnings[0] in restored_cluster.run_command("status", check=False).stdout
    output = restored_cluster.run_command("status", "--all", check=False).stdout
    assert all(warning in output for warning in warnings)
    assert get_cluster_status(restored_cluster, "--safe-to-stop", "root-0")["warnings"] == [
        warning for warning in warnings if warning.startswith("root")]


def test_certificate_that_expires_in_use_blocks_the_restart_of_its_peers(restored_cluster):
    cluster = restored_cluster
    reissue_certificate(cluster, NODE_ID, expiry=timedelta(seconds=4))
    reload_node(cluster, NODE_ID)
    problem = f"{NODE_ID} has an expired certificate, so new connections fail"
    wait_until(lambda: problem in get_cluster_status(cluster)["problems"], "it has expired", 15)
    for node_id in (NODE_ID, "root-0", "shard-0-0", "combiner-0"):
        assert problem in get_cluster_status(cluster, "--safe-to-stop", node_id)["reasons"]
    assert get_cluster_status(cluster, "--safe-to-stop", "gateway-0")["safe_to_stop"]


def test_changed_settings_are_reported_until_the_restart(cluster):
    port = cluster.nodes["gateway-0"]["resp_port"]
    cluster.config_path.write_text("plaintext_clients = true\n" + "\n".join(
        line.replace(f"resp_port = {port}", "resp_port = 5999")
        for line in cluster.config_path.read_text().splitlines()
        if not line.startswith("plaintext_clients")))
    reload_node(cluster, "gateway-0")
    assert get_cluster_status(cluster).get("warnings") == [
        "gateway-0 needs a restart to apply plaintext_clients, resp_port"]
    wait_until_logged(cluster, "gateway-0", "after a restart: plaintext_clients, resp_port")
    assert "tallytree_restart_required 1\n" in get_metrics(cluster, "gateway-0")

    cluster.restart_node("gateway-0")
    assert get_cluster_status(cluster)["warnings"] == []
