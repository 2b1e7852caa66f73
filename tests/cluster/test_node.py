"""The node process: startup errors, signals and the operational routes."""

import re
import shutil
import signal
import socket
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest

from api_clients import connect_socket, encode_http_claim, receive_until_closed
from local_cluster import BINARY, REPOSITORY, wait_until


def get_status(cluster, node_id):
    return cluster.send_request("GET", "/v1/status", node_id=node_id).body


def get_metrics(cluster, node_id):
    return cluster.send_request("GET", "/metrics", node_id=node_id, token="monitor").body


def get_startup_error(cluster, node_id, data_directory=None):
    result = cluster.run_command(
        "node", "--id", node_id, "--data-dir",
        data_directory or cluster.get_data_directory(node_id), check=False)
    assert result.returncode == 1, result.stderr
    assert len(result.stderr.splitlines()) == 1, result.stderr
    return result.stderr


def wait_until_logged(cluster, node_id, text):
    wait_until(lambda: text in cluster.get_log_path(node_id).read_text(), f"{node_id} logs {text}")


@pytest.mark.parametrize("node_id, port", [
    ("gateway-0", "http_port"), ("gateway-0", "resp_port"), ("root-0", "peer_port")])
def test_used_port_is_named(plan_cluster, node_id, port):
    cluster = plan_cluster()
    address = cluster.get_address(node_id, port)
    with socket.create_server(address):
        assert "{}:{}: Address already in use".format(*address) in get_startup_error(
            cluster, node_id)


def test_invalid_id_config_and_certificate_are_named(plan_cluster):
    cluster = plan_cluster()
    assert "--id" in get_startup_error(cluster, "gateway")
    assert "gateway-99" in get_startup_error(cluster, "gateway-99")
    for suffix in ("crt", "key"):
        shutil.copy(cluster.secrets_directory / f"gateway-0.{suffix}",
                    cluster.secrets_directory / f"root-0.{suffix}")
    assert 'root-0.crt has the common name "gateway-0"' in get_startup_error(cluster, "root-0")
    cluster.config_path.write_text("cluster_id =\n")
    assert "cluster.toml:1" in get_startup_error(cluster, "gateway-0")


def test_data_directory_of_another_node_is_refused(plan_cluster):
    cluster = plan_cluster()
    cluster.start_nodes("root-0")
    wait_until_logged(cluster, "root-0", "serves HTTP")
    cluster.stop_node("root-0")
    error = get_startup_error(cluster, "root-1", cluster.get_data_directory("root-0"))
    assert "root-0" in error and "root-1" in error


@pytest.mark.parametrize("node_id", ["gateway-0", "combiner-0", "root-0"])
def test_isolated_node_is_healthy_but_not_ready(plan_cluster, node_id):
    cluster = plan_cluster()
    cluster.start_nodes(node_id)
    wait_until_logged(cluster, node_id, "serves HTTP")
    statuses = {path: cluster.send_request("GET", path, node_id=node_id, token=None).status
                for path in ("/healthz", "/readyz", "/v1/status", "/metrics")}
    assert statuses == {"/healthz": 200, "/readyz": 503, "/v1/status": 401, "/metrics": 401}
    assert get_status(cluster, node_id)["pid"] == cluster.processes[node_id].pid
    cluster.stop_node(node_id)


def test_init_route_needs_the_admin_token(shared_cluster):
    statuses = [
        shared_cluster.send_request("POST", "/v1/init", node_id="root-0", token=token).status
        for token in (None, "client", "monitor", "admin")]
    assert statuses == [401, 403, 403, 202]


def test_metrics_pass_promtool_and_match_the_documentation_and_alerts(shared_cluster):
    shared_cluster.create_sale(1)
    wait_until(lambda: "tallytree_sale_state" in get_metrics(shared_cluster, "root-0"),
               "root-0 has applied the creation")
    exported_names = set()
    for node_id in ("gateway-0", "combiner-0", "shard-0-0", "root-0"):
        text = get_metrics(shared_cluster, node_id)
        subprocess.run(["promtool", "check", "metrics"], input=text, text=True, check=True)
        exported_names |= set(re.findall(r"^# TYPE (tallytree_\w+)", text, re.MULTILINE))

    def list_names(path):
        return set(re.findall(r"(tallytree_\w+?)(?:_bucket|_count)?\b",
                              (REPOSITORY / path).read_text()))
    assert list_names("docs/monitoring.md") == exported_names
    assert list_names("deploy/alerts.yml") <= exported_names


def test_alert_rules():
    subprocess.run(["promtool", "test", "rules", REPOSITORY / "deploy/alerts_test.yml"], check=True)


def test_metrics_count_claims_and_the_alarm(cluster):
    sale = cluster.create_sale(1)
    assert [cluster.claim_seat(sale, key).status for key in ("a", "b")] == [200, 410]
    text = get_metrics(cluster, "gateway-0")
    assert 'tallytree_claims_total{outcome="granted"} 1\n' in text
    assert 'tallytree_claims_total{outcome="sold_out"} 1\n' in text
    expected_line = "tallytree_alarm_delay_seconds_count 1\n"
    wait_until(lambda: expected_line in get_metrics(cluster, "gateway-1"),
               "gateway-1 has recorded the alarm")


def test_draining_gateway_answers_pending_claim_and_commits_its_receipt(cluster):
    sale = cluster.create_sale(10)
    assert cluster.claim_seat(sale, "first").status == 200
    combiners = cluster.list_nodes("combiner")
    cluster.send_signal(signal.SIGSTOP, *combiners)
    with ThreadPoolExecutor() as executor:
        claim = executor.submit(cluster.send_request, "POST", f"/v1/sales/{sale}/claims",
                                headers={"Idempotency-Key": "second"})
        wait_until(lambda: get_status(cluster, "gateway-0")["pending_claims"], "a claim is pending")
        cluster.send_signal(signal.SIGINT, "gateway-0")
        wait_until(lambda: not cluster.is_ready("gateway-0"), "gateway-0 is not ready")
        cluster.send_signal(signal.SIGCONT, *combiners)
        assert claim.result().body["seat"] == 2
        assert claim.result().headers.get_all("Connection") == ["close"]
    cluster.stop_node("gateway-0")
    reading = cluster.send_with_retries("GET", f"/v1/sales/{sale}", node_id="gateway-1").body
    assert (reading["count"], reading["unconfirmed"]) == (2, 0)


def test_draining_gateway_announces_the_close_in_its_last_pipelined_reply(cluster):
    sale = cluster.create_sale(10)
    with connect_socket(cluster) as connection:
        with cluster.pause_nodes(*cluster.list_nodes("combiner")):
            connection.sendall(encode_http_claim(cluster, sale, "a") + encode_http_claim(
                cluster, sale, "b").replace(b"HTTP/1.1", b"HTTP/1.0\r\nConnection: keep-alive"))
            wait_until(lambda: get_status(cluster, "gateway-0")["pending_claims"] == 2,
                       "both claims are pending")
            cluster.send_signal(signal.SIGINT, "gateway-0")
            wait_until(lambda: not cluster.is_ready("gateway-0"), "gateway-0 is not ready")
        replies = receive_until_closed(connection).split(b"HTTP/1.1 ")[1:]
    cluster.stop_node("gateway-0")
    assert [re.findall(rb"Connection: (.*)\r", reply) for reply in replies] == [[], [b"close"]]


def test_failed_reload_keeps_the_previous_certificates_and_configuration(cluster):
    paths = [cluster.config_path, cluster.secrets_directory / "gateway-0.crt"]
    contents = [path.read_bytes() for path in paths]
    for path in paths:
        path.write_text("invalid")
    cluster.send_signal(signal.SIGHUP, "gateway-0")
    wait_until_logged(cluster, "gateway-0", "cannot reload the configuration")
    wait_until_logged(cluster, "gateway-0", "cannot reload the certificates")
    assert "tallytree_last_reload_successful 0\n" in get_metrics(cluster, "gateway-0")
    for path, content in zip(paths, contents):
        path.write_bytes(content)

    combiners = cluster.list_nodes("combiner")
    cluster.kill_nodes(*combiners)
    cluster.start_nodes(*combiners)
    assert cluster.claim_seat(cluster.create_sale(1), "key").status == 200
    cluster.send_signal(signal.SIGHUP, "gateway-0")
    wait_until(lambda: "tallytree_last_reload_successful 1\n" in get_metrics(cluster, "gateway-0"),
               "the reload has succeeded")


@pytest.mark.usefixtures("require_namespaces")
def test_gateway_presents_and_reloads_the_operator_certificate(plan_cluster):
    cluster = plan_cluster()
    certificate, key = cluster.directory / "operator.crt", cluster.directory / "operator.key"

    def create_certificate():
        subprocess.run(["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj",
                        "/CN=tickets.example", "-out", certificate, "-keyout", key],
                       check=True, capture_output=True)
        return certificate.read_text()

    def list_presented_certificates():
        return [
            subprocess.run(
                ["nsenter", "--target", str(cluster.processes["gateway-0"].pid), "--user", "--net",
                 "--preserve-credentials", sys.executable, "-c",
                 f"import ssl; print(ssl.get_server_certificate(('127.0.0.1', {port})), end='')"],
                check=True, capture_output=True, text=True).stdout
            for port in (cluster.nodes["gateway-0"][name] for name in ("http_port", "resp_port"))]

    config = cluster.config_path.read_text().replace(
        'id = "gateway-0"\n', 'id = "gateway-0"\nlisten = "0.0.0.0"\n')
    cluster.config_path.write_text(
        f'client_certificate_file = "{certificate}"\nclient_key_file = "{key}"\n{config}')
    first_certificate = create_certificate()
    # Client TLS needs an address other than loopback, so the gateway gets a network namespace.
    with cluster.get_log_path("gateway-0").open("ab") as log:
        cluster.processes["gateway-0"] = subprocess.Popen(
            ["unshare", "--map-root-user", "--net", "sh", "-c", 'ip link set lo up && exec "$@"',
             "sh", "setpriv", "--pdeathsig", "KILL", BINARY, "node", "--config",
             cluster.config_path, "--id", "gateway-0"], stderr=log)
    wait_until_logged(cluster, "gateway-0", "serves HTTP")
    assert list_presented_certificates() == [first_certificate] * 2

    second_certificate = create_certificate()
    cluster.send_signal(signal.SIGHUP, "gateway-0")
    wait_until_logged(cluster, "gateway-0", "reloaded the certificates")
    assert list_presented_certificates() == [second_certificate] * 2
