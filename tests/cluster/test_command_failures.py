"""Commands with unusable standard streams, unusual settings, slow links or an interruption."""

import contextlib
import http.server
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import threading
import time
from collections.abc import Callable
from pathlib import Path

import pytest

from local_cluster import BINARY, REPOSITORY, TIMEOUT_SECONDS, Cluster, run_tallytree, wait_until

HOSTS = "10.0.0.1,10.0.0.2,10.0.0.3"
PlanCluster = Callable[..., Cluster]


@pytest.fixture
def plan_directory(tmp_path: Path) -> Path:
    run_tallytree("plan", "--out", tmp_path / "plan", "--gateways", 3, "--hosts", HOSTS)
    return tmp_path / "plan"


def set_setting(config_path: Path, key: str, value: str) -> None:
    text = re.sub(rf"(?m)^{key} =.*\n", "", config_path.read_text())
    config_path.write_text(f"{key} = {value}\n{text}")


def run_redirected(cluster: Cluster, redirection: str, *arguments: str | Path) -> int:
    return subprocess.run(["sh", "-c", f'exec "$@" {redirection}', "sh", BINARY, *arguments,
                           "--config", cluster.config_path], timeout=TIMEOUT_SECONDS).returncode


def test_closed_standard_error_does_not_reach_an_export(shared_cluster: Cluster,
                                                        tmp_path: Path) -> None:
    sale = shared_cluster.create_sale(1)
    shared_cluster.claim_seat(sale, "order")
    path = tmp_path / "seats.csv"
    assert run_redirected(shared_cluster, "2>&-", "sale", "export", sale, "-o", path) == 0
    assert [line.split(",")[:2] for line in path.read_text().splitlines()] == [
        ["seat", "key"], ["1", "order"]]


@pytest.mark.parametrize("redirection", [">/dev/full", ">&-"])
def test_lost_output_fails_the_command(shared_cluster: Cluster, redirection: str) -> None:
    shared_cluster.create_sale(1)
    assert run_redirected(shared_cluster, redirection, "sale", "list") == 1


@pytest.mark.parametrize("value", ['"secrets/"', '"./secrets//"'])
def test_spelling_of_the_secrets_directory_removes_no_key(plan_directory: Path, value: str) -> None:
    keys = sorted(plan_directory.glob("hosts/*/secrets/*.key"))
    set_setting(plan_directory / "cluster.toml", "secrets_directory", value)
    run_tallytree("secrets", "add-token", "new.client", "--config", plan_directory / "cluster.toml")
    assert keys and sorted(plan_directory.glob("hosts/*/secrets/*.key")) == keys


@pytest.mark.parametrize("command, pattern, expected_count", [
    ("secrets add-token new.client --config plan/cluster.toml", "new.client.token-hash", 3),
    ("secrets revoke-token client --config plan/cluster.toml", "client.token-hash", 0),
    ("plan --out plan --remove gateway-0", "gateway-0.key", 0),
    ("plan --out plan --move root-0=10.0.0.4", "ca.crt", 4),
    (f"plan --out new --gateways 3 --hosts {HOSTS}", "gateway-0.key", 2)])
def test_interrupted_command_can_be_repeated(plan_directory: Path, command: str, pattern: str,
                                             expected_count: int) -> None:
    directory = plan_directory.parent
    # Each count is after the first change of the plan, and before the last one of hosts/.
    rename_count = 1 if "revoke" in command else 2 if "add" in command else 5
    result = subprocess.run(
        ["strace", "-o", "/dev/null", "-e", f"inject=/^rename:signal=KILL:when={rename_count}",
         BINARY, *command.split()], cwd=directory, timeout=TIMEOUT_SECONDS)
    assert result.returncode == -signal.SIGKILL
    run_tallytree(*command.split(), cwd=directory)
    assert len(list(directory.glob(f"*/hosts/*/secrets/{pattern}"))) == expected_count
    temporary_name = re.compile(r"\.(crt|key|token|token-hash|toml)\.\w{6}\b")
    assert not [path for path in directory.glob("*/*/**/*") if temporary_name.search(path.name)
                and path.parent.parent != directory]


@pytest.mark.parametrize("change, expected_step", [
    ("--extend --shards 2", "Start: shard-1-0"), ("--remove gateway-0", "Stop: gateway-0"),
    ("--move root-0=10.0.0.4", "Start: root-0")])
def test_plan_change_that_is_killed_before_its_output_is_repeatable(
        plan_directory: Path, change: str, expected_step: str) -> None:
    arguments = ["plan", "--out", str(plan_directory), *change.split()]
    output_path = plan_directory.parent / "output"
    with output_path.open("w") as output:
        result = subprocess.run(
            ["strace", "-o", "/dev/null", "-P", output_path, "-e", "inject=write:signal=KILL",
             BINARY, *arguments], stdout=output, timeout=TIMEOUT_SECONDS)
    if result.returncode != -signal.SIGKILL:
        pytest.fail(f"plan was not interrupted: exit code {result.returncode}")
    assert expected_step in run_tallytree(*arguments, check=False).stdout
    assert (plan_directory / "secrets/gateway-0.key").exists() != ("--remove" in change)
    assert expected_step not in run_tallytree(*arguments, check=False).stdout


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM])
def test_interrupted_export_leaves_no_file(plan_cluster: PlanCluster, tmp_path: Path,
                                           signal_number: signal.Signals) -> None:
    cluster = plan_cluster(gateways=1)
    output_directory = tmp_path / "export"
    output_directory.mkdir()
    with socket.create_server(cluster.get_address()) as silent_gateway, subprocess.Popen(
            ["env", "--default-signal", BINARY, "sale", "export", "sale", "--config",
             cluster.config_path, "-o", output_directory / "seats.csv"]) as process:
        silent_gateway.settimeout(TIMEOUT_SECONDS)
        with silent_gateway.accept()[0]:
            assert len(list(output_directory.iterdir())) == 1
            process.send_signal(signal_number)
            assert process.wait(TIMEOUT_SECONDS) == -signal_number
    assert not list(output_directory.iterdir())


def test_first_combiners_of_an_extension_get_different_hosts(plan_cluster: PlanCluster) -> None:
    cluster = plan_cluster("--combiners", 0, shards=1)
    cluster.run_plan("--extend", "--gateways", 52, "--hosts", "127.0.0.2")
    assert {cluster.nodes[node_id]["host"] for node_id in cluster.list_nodes("combiner")} == {
        cluster.host, "127.0.0.2"}


def test_extension_by_a_shard_restarts_no_node(plan_directory: Path) -> None:
    output = run_tallytree("plan", "--out", plan_directory, "--extend", "--shards", 2).stdout
    assert output.endswith("Start: shard-1-0 shard-1-1 shard-1-2\nRun `tallytree init`.\n")


def test_gateway_refuses_the_certificate_of_another_host(plan_cluster: PlanCluster) -> None:
    cluster = plan_cluster(shards=1)
    cluster.start_cluster()
    run_tallytree("plan", "--out", cluster.directory, "--move", "gateway-0=127.0.0.2")
    shutil.copy(f"{cluster.config_path}.previous", cluster.config_path)
    cluster.send_signal(signal.SIGHUP, "gateway-0")
    wait_until(lambda: "not valid for the configured host" in cluster.run_command(
        "status", "--safe-to-stop", "gateway-0", check=False).stdout, "the stop is refused")


def test_status_follows_a_rolling_restart_to_plaintext(plan_cluster: PlanCluster) -> None:
    cluster = plan_cluster("--combiners", 0, gateways=2, shards=1)
    set_setting(cluster.config_path, "tls_on_loopback", "true")
    cluster.start_nodes(*cluster.nodes)
    cluster.run_command("init", "--timeout", TIMEOUT_SECONDS)
    set_setting(cluster.config_path, "plaintext_clients", "true")
    cluster.send_signal(signal.SIGHUP)
    wait_until(lambda: "plaintext_clients" in cluster.run_command("status", check=False).stdout,
               "status names the setting")
    cluster.restart_node("root-0")
    wait_until(lambda: cluster.run_json_command("status", check=False)["healthy"], "it is healthy")
    # A configuration with TLS never sends its token in plaintext.
    set_setting(cluster.config_path, "plaintext_clients", "false")
    assert "root-0 is unreachable" in cluster.run_command("status", check=False).stdout


def test_export_outlasts_its_timeout_while_data_arrives(plan_cluster: PlanCluster) -> None:
    row = {"seat": 1, "key": "order", "granted_at": "", "delivery": None, "voided": False}

    class SlowGateway(http.server.BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            is_page = "/seats" in self.path
            body = json.dumps({"seats": [row], "next_after": None} if is_page else {"granted": 1})
            self.send_response(200)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            with contextlib.suppress(ConnectionError):
                for character in body:
                    self.wfile.write(character.encode())
                    time.sleep(5 / len(body) if is_page else 0)

    cluster = plan_cluster(gateways=1)
    with http.server.ThreadingHTTPServer(cluster.get_address(), SlowGateway) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            assert cluster.export_seats("sale") == {"order": 1}
        finally:
            server.shutdown()


def test_package_removal_disables_its_units(tmp_path: Path) -> None:
    directory = tmp_path / "etc/systemd/system/multi-user.target.wants"
    directory.mkdir(parents=True)
    for name in ("tallytree-node@root-0", "tallytree-dashboard", "other"):
        (directory / f"{name}.service").symlink_to("/lib/systemd/system/unit")
    for action, expected_count in (("upgrade", 3), ("remove", 1)):
        subprocess.run(["sh", REPOSITORY / "deploy/debian/postrm", action], check=True,
                       env=os.environ | {"DPKG_ROOT": str(tmp_path)})
        assert len(list(directory.iterdir())) == expected_count
