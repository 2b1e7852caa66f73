"""A node's memory holds no traffic secret or key of a closed TLS connection."""

import contextlib
import hmac
import subprocess
from pathlib import Path

import pytest
from local_cluster import wait_until

CONNECTION_COUNT = 8


def find_secrets(pid: int, secrets: dict[bytes, str]) -> list[str]:
    """Returns the name of each element of secrets that occurs in the process's writable memory."""
    found_secrets: set[bytes] = set()
    with open(f"/proc/{pid}/mem", "rb", buffering=0) as memory:
        for line in Path(f"/proc/{pid}/maps").read_text().splitlines():
            addresses, permissions = line.split()[:2]
            if permissions.startswith("rw"):
                begin, end = (int(address, 16) for address in addresses.split("-"))
                memory.seek(begin)
                content = memory.read(end - begin)
                found_secrets.update(secret for secret in secrets if secret in content)
    return sorted(secrets[secret] for secret in found_secrets)


def read_secrets(key_log_path: Path) -> dict[bytes, str]:
    """Maps each secret of the key log, its hexadecimal form and its derived key to a name."""
    secrets = {}
    for line in key_log_path.read_text().splitlines():
        if line.startswith("#"):
            continue
        label, _, digits = line.split()
        secret = bytes.fromhex(digits)
        key_size, digest = (16, "sha256") if len(secret) == 32 else (32, "sha384")
        # HKDF-Expand-Label of RFC 8446, section 7.1.
        key = hmac.digest(secret, bytes([0, key_size]) + b"\x09tls13 key\x00\x01", digest)
        secrets |= {secret: label, digits.encode(): f"{label} as text",
                    key[:key_size]: f"key of {label}"}
    return secrets


# TlsRecordLayer takes over a connection with the first cipher, and OpenSSL keeps the second.
@pytest.mark.parametrize("cipher", ["TLS_AES_128_GCM_SHA256", "TLS_AES_256_GCM_SHA384"])
@pytest.mark.parametrize(("node_id", "port_name"),
                         [("gateway-0", "http_port"), ("combiner-0", "peer_port")])
def test_secrets_are_erased_when_the_connection_closes(plan_cluster, tmp_path, node_id, port_name,
                                                       cipher):
    cluster = plan_cluster("--combiners", "2")
    cluster.config_path.write_text("tls_on_loopback = true\n" + cluster.config_path.read_text())
    cluster.start_nodes(node_id)
    wait_until(lambda: "serves HTTP" in cluster.get_log_path(node_id).read_text(),
               f"{node_id} listens")
    pid = cluster.processes[node_id].pid
    key_log_path = tmp_path / "keys.log"
    key_log_path.touch()
    host, port = cluster.get_address(node_id, port_name)
    command = ["openssl", "s_client", "-connect", f"{host}:{port}", "-ciphersuites", cipher,
               "-cert", cluster.secrets_directory / "gateway-0.crt",
               "-key", cluster.secrets_directory / "gateway-0.key", "-keylogfile", key_log_path]
    # The connections overlap, so that none reuses the memory of another. Each client exits when
    # its standard input is closed.
    with contextlib.ExitStack() as clients:
        for _ in range(CONNECTION_COUNT):
            clients.enter_context(subprocess.Popen(command, stdin=subprocess.PIPE,
                                                   stdout=subprocess.DEVNULL))
        wait_until(lambda: key_log_path.read_text().count("CLIENT_TRAFFIC_SECRET_0")
                   == CONNECTION_COUNT, "every client has completed its handshake")
        secrets = read_secrets(key_log_path)
        assert "SERVER_TRAFFIC_SECRET_0" in find_secrets(pid, secrets)
    with contextlib.suppress(AssertionError):
        wait_until(lambda: not find_secrets(pid, secrets), "the secrets are erased", timeout=5)
    assert find_secrets(pid, secrets) == []
