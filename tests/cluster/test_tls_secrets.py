"""A gateway's memory holds no traffic secret of a closed TLS connection."""

import http.client
import ssl
from pathlib import Path

from local_cluster import TIMEOUT_SECONDS, wait_until


def find_secrets(pid: int, secrets: list[bytes]) -> set[bytes]:
    """Returns the elements of secrets that occur in the writable memory of the process."""
    found_secrets: set[bytes] = set()
    with open(f"/proc/{pid}/mem", "rb", buffering=0) as memory:
        for line in Path(f"/proc/{pid}/maps").read_text().splitlines():
            addresses, permissions = line.split()[:2]
            if permissions.startswith("rw"):
                begin, end = (int(address, 16) for address in addresses.split("-"))
                memory.seek(begin)
                content = memory.read(end - begin)
                found_secrets.update(secret for secret in secrets if secret in content)
    return found_secrets


def test_traffic_secrets_are_erased_when_the_connection_closes(plan_cluster, tmp_path):
    cluster = plan_cluster()
    cluster.config_path.write_text("tls_on_loopback = true\n" + cluster.config_path.read_text())
    cluster.start_nodes("gateway-0")
    wait_until(lambda: "serves HTTP" in cluster.get_log_path("gateway-0").read_text(),
               "gateway-0 listens")
    context = ssl.create_default_context(cafile=cluster.secrets_directory / "ca.crt")
    key_log_path = tmp_path / "keys.log"
    context.keylog_filename = str(key_log_path)
    host, port = cluster.get_address()
    connections = [http.client.HTTPSConnection(host, port, timeout=TIMEOUT_SECONDS, context=context)
                   for _ in range(20)]
    # A request's allocations would overwrite the memory that the handshake has freed.
    for connection in connections:
        connection.connect()
    secrets = [bytes.fromhex(line.split()[2]) for line in key_log_path.read_text().splitlines()
               if "TRAFFIC_SECRET_0" in line]
    pid = cluster.processes["gateway-0"].pid
    wait_until(lambda: len(find_secrets(pid, secrets)) == 2 * len(connections),
               "gateway-0 has derived every secret")
    for connection in connections:
        connection.close()
    wait_until(lambda: not find_secrets(pid, secrets), "the secrets are erased", timeout=15)
