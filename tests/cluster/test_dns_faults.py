"""A cluster whose hosts are DNS names keeps selling while lookups are slow or fail."""

import socket
import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest

from local_cluster import Cluster, generate_loopback_address, wait_until
from proxies import is_listening

HOST_NAME = "nodes.test"
CLIENT_PORT = 5080


@pytest.fixture(scope="module")
def library_path(tmp_path_factory: pytest.TempPathFactory) -> Path:
    path = tmp_path_factory.mktemp("library") / "faulty_resolver.so"
    source_path = Path(__file__).with_name("faulty_resolver.cpp")
    subprocess.run(["c++", "-std=c++20", "-shared", "-fPIC", "-o", path, source_path], check=True)
    return path


def set_record(cluster: Cluster, address: str, delay_ms: int = 0) -> None:
    """An empty address makes each lookup fail."""
    path = cluster.directory / "record"
    path.write_text(address and f"{address} {delay_ms}")
    path.replace(cluster.directory / HOST_NAME)


@pytest.fixture
def cluster(plan_cluster: Callable[..., Cluster], library_path: Path,
            monkeypatch: pytest.MonkeyPatch) -> Cluster:
    monkeypatch.setattr("local_cluster.generate_loopback_address", lambda: HOST_NAME)
    cluster = plan_cluster("--client-port", CLIENT_PORT, "--plaintext-clients", gateways=1,
                           shards=1)
    cluster.host = generate_loopback_address()
    for node in cluster.nodes.values():
        node["host"] = cluster.host
    set_record(cluster, cluster.host)
    monkeypatch.setenv("LD_PRELOAD", str(library_path))
    monkeypatch.setenv("RESOLVER_DIRECTORY", str(cluster.directory))
    cluster.start_cluster()
    return cluster


@pytest.mark.parametrize("is_failing", [False, True], ids=["slow", "failing"])
def test_gateway_reconnects_and_reopens_the_client_port(cluster: Cluster, is_failing: bool) -> None:
    sale = cluster.create_sale(1)
    address = (cluster.host, CLIENT_PORT)
    wait_until(lambda: is_listening(address), "gateway-0 opens the client port")
    combiners = cluster.list_nodes("combiner")
    set_record(cluster, "" if is_failing else cluster.host, delay_ms=600_000)
    cluster.kill_nodes(*combiners)
    wait_until(lambda: not is_listening(address), "gateway-0 closes the client port")

    # A starting node needs one successful lookup.
    directory = cluster.directory / "working"
    directory.mkdir()
    (directory / HOST_NAME).write_text(cluster.host)
    cluster.node_environments = {
        node_id: {"RESOLVER_DIRECTORY": str(directory)} for node_id in combiners}
    cluster.start_nodes(*combiners)
    wait_until(lambda: is_listening(address), "gateway-0 reopens the client port", timeout=20)
    assert cluster.claim_seat(sale, "key").body["seat"] == 1


def test_node_follows_a_changed_address(cluster: Cluster) -> None:
    address = generate_loopback_address()
    port = cluster.nodes["combiner-0"]["peer_port"]
    with socket.create_server((address, port)) as listener:
        listener.settimeout(20)
        set_record(cluster, address)
        cluster.kill_nodes("combiner-0")
        connection, (source_address, _) = listener.accept()
        connection.close()
    assert source_address == cluster.host


@pytest.mark.parametrize("is_status", [False, True], ids=["sale", "status"])
def test_command_outlasts_a_silent_name_server(cluster: Cluster, is_status: bool) -> None:
    """Each lookup takes as long as the resolver waits for its first name server."""
    sale = cluster.create_sale(1)
    set_record(cluster, cluster.host, delay_ms=5000)
    if is_status:
        nodes = cluster.run_json_command("status", check=False)["nodes"]
        assert [node["reachable"] for node in nodes] == [True] * len(cluster.nodes)
    else:
        cluster.run_command("sale", "pause", sale)
        assert cluster.send_with_retries("GET", f"/v1/sales/{sale}").body["state"] == "paused"
