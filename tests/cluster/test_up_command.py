"""`up` as a supervisor, and the commands that it prints."""

import contextlib
import json
import os
import shlex
import shutil
import signal
import socket
import subprocess
import tomllib
from collections.abc import Callable
from pathlib import Path

import pytest
import redis

from local_cluster import (BASE_PORT, BINARY, TIMEOUT_SECONDS, generate_loopback_address,
                           run_tallytree, wait_until)

# A reserved documentation address. It exists only inside the test's own network namespace.
NAMESPACE_HOST = "192.0.2.1"
IN_NEW_NAMESPACE = ["unshare", "--map-root-user", "--net", "sh", "-ec",
                    f'ip link set lo up; ip address add {NAMESPACE_HOST} dev lo; exec "$@"', "sh"]


class UpProcess:
    def __init__(self, directory, arguments, prefix, binary):
        self.directory = directory
        self.log_path = directory.parent / f"up-{os.urandom(4).hex()}.log"
        with self.log_path.open("w") as log:
            self.process = subprocess.Popen(
                [*prefix, "setpriv", "--pdeathsig", "KILL", binary, "up", "--dir", directory,
                 *map(str, arguments)], stdout=log, stderr=log)

    def read_output(self):
        return self.log_path.read_text()

    def wait_until_started(self):
        wait_until(lambda: "Ctrl-C" in self.read_output() or self.process.poll() is not None,
                   "up has started")
        assert self.process.poll() is None, self.read_output()
        return self

    def read_pids(self):
        return {path.stem: int(path.read_text()) for path in self.directory.glob("pids/*.pid")}

    def run_printed_commands(self, prefix=()):
        """Returns the response to the last command."""
        commands = [line for line in self.read_output().splitlines() if "curl" in line]
        outputs = [subprocess.check_output([*prefix, "sh", "-c", command]) for command in commands]
        return json.loads(outputs[-1])

    def stop_process(self):
        self.process.terminate()
        return self.process.wait(TIMEOUT_SECONDS)


@pytest.fixture
def directory(tmp_path):
    return tmp_path / "it's a cluster"


@pytest.fixture
def start_up(directory):
    processes = []

    def start_process(*arguments, directory=directory, prefix=(), binary=BINARY):
        processes.append(UpProcess(directory, arguments, prefix, binary))
        return processes[-1]

    yield start_process
    for up in processes:
        up.stop_process()
        shutil.rmtree(up.directory / "data", ignore_errors=True)


@pytest.fixture
def up(start_up):
    return start_up("--gateways", 2, "--hosts", generate_loopback_address(),
                    "--base-port", BASE_PORT).wait_until_started()


def is_running(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2][0] != "Z"
    except (FileNotFoundError, ProcessLookupError):
        return False


def test_printed_commands_claim_a_seat_that_survives_a_restart(up, start_up):
    grant = up.run_printed_commands()
    assert grant["seat"] == 1
    assert (up.directory / "secrets/admin.token").read_text().strip() not in up.read_output()
    pids = up.read_pids().values()
    assert len(pids) == 8
    assert up.stop_process() == 0
    assert not any(map(is_running, pids)) and not up.read_pids()
    assert "stopped" in (up.directory / "logs/gateway-0.log").read_text()
    assert (up.directory / "logs").stat().st_mode & 0o777 == 0o700

    assert start_up().wait_until_started().run_printed_commands() == grant


@pytest.mark.parametrize("form", ["absolute", "relative", "search path"])
def test_restarted_node_runs_the_release_that_a_symbolic_link_names_now(start_up, tmp_path, form):
    link = tmp_path / "current"
    for release in "old", "new":
        (tmp_path / release).mkdir()
        shutil.copy(BINARY, tmp_path / release / "tallytree")
    link.symlink_to("old")
    prefix, binary = {"absolute": ((), link / "tallytree"),
                      "relative": (("env", f"--chdir={link}", f"PWD={link}"), "./tallytree"),
                      "search path": (("env", f"PATH={link}:/usr/bin"), "tallytree")}[form]
    up = start_up("--gateways", 1, "--hosts", generate_loopback_address(), "--base-port", BASE_PORT,
                  prefix=prefix, binary=binary).wait_until_started()
    link.unlink()
    link.symlink_to("new")
    old_pid = up.read_pids()["gateway-0"]
    os.kill(old_pid, signal.SIGKILL)
    wait_until(lambda: "gateway-0 was terminated" in up.read_output(), "it is reported")
    wait_until((up.directory / "pids/gateway-0.pid").exists, "it has restarted")
    executable = os.readlink(f"/proc/{up.read_pids()['gateway-0']}/exe")
    for release in "old", "new":
        shutil.rmtree(tmp_path / release)
    assert executable == str(tmp_path / "new/tallytree")


def test_crashed_node_is_restarted(up):
    pid = up.read_pids()["shard-0-1"]
    os.kill(pid, signal.SIGKILL)
    wait_until(lambda: "shard-0-1 was terminated by signal 9" in up.read_output(), "it is reported")
    wait_until(lambda: run_tallytree("status", "--config", up.directory / "cluster.toml",
                                     check=False).returncode == 0, "the cluster is healthy")
    assert up.read_pids()["shard-0-1"] != pid


def test_invalid_reload_stops_no_node_once_the_output_has_failed(start_up):
    up = start_up("--gateways", 1, "--hosts", generate_loopback_address(), "--base-port", BASE_PORT,
                  prefix=["sh", "-c", 'exec "$@" 2>/dev/full', "sh"]).wait_until_started()
    pids = up.read_pids()
    config_path = up.directory / "cluster.toml"
    config_path.write_text("misspelled_key = 1\n" + config_path.read_text())
    up.process.send_signal(signal.SIGHUP)
    wait_until(lambda: up.process.poll() is not None
               or "misspelled_key" in (up.directory / "logs/gateway-0.log").read_text(),
               "the reload has reached the nodes")
    assert up.process.poll() is None and up.read_pids() == pids


def test_logs_are_rotated_without_losing_a_line(up, start_up):
    up.stop_process()
    logs = up.directory / "logs"
    max_size = 4 << 20
    (logs / "root-0.log").write_text("\n" * max_size)
    (logs / "gateway-0.log").write_text("\n" * (max_size - 4096))
    for index in (1, 2, 3):
        (logs / f"gateway-0.{index}.log").write_text(f"file {index}\n")
    up = start_up().wait_until_started()
    assert (logs / "root-0.1.log").stat().st_size == max_size

    pid = up.read_pids()["gateway-0"]

    def count_reloads():
        # Reading the newer file last counts each line at most once during a rotation.
        with contextlib.suppress(FileNotFoundError):
            return sum((logs / name).read_text().count("reloaded the configuration")
                       for name in ("gateway-0.1.log", "gateway-0.log"))

    reload_count = 0
    while (logs / "gateway-0.1.log").read_text() == "file 1\n":
        os.kill(pid, signal.SIGHUP)
        reload_count += 1
        wait_until(lambda: count_reloads() == reload_count, "every reload is logged")
    assert Path(f"/proc/{pid}/fd/2").samefile(logs / "gateway-0.log")
    assert max_size - 1024 < (logs / "gateway-0.1.log").stat().st_size <= max_size
    assert [path.read_text() for path in sorted(logs.glob("gateway-0.[2-9].log"))] == [
        "file 1\n", "file 2\n"]


def test_nodes_die_with_the_supervisor(up):
    pids = up.read_pids().values()
    assert all(map(is_running, pids))
    up.process.kill()
    wait_until(lambda: not any(map(is_running, pids)), "every node has exited")


def test_sighup_is_forwarded_and_starts_added_nodes(up):
    run_tallytree("plan", "--out", up.directory, "--extend", "--gateways", 3)
    up.process.send_signal(signal.SIGHUP)
    wait_until(lambda: "reloaded" in (up.directory / "logs/root-0.log").read_text(), "it reloads")
    wait_until(lambda: run_tallytree("status", "--config", up.directory / "cluster.toml",
                                     check=False).returncode == 0, "the new gateway is ready")


@pytest.mark.parametrize("pattern, group", [("*", "root"), ("shard-0-*", "shard-0")])
def test_lost_data_is_not_initialized_again(up, start_up, pattern, group):
    up.stop_process()
    for path in up.directory.glob(f"data/{pattern}"):
        shutil.rmtree(path)
    for _ in range(2):
        refused = start_up()
        assert refused.process.wait(TIMEOUT_SECONDS) == 1
        assert f"the group {group} was initialized before" in refused.read_output()


@pytest.mark.parametrize("arguments, cause", [
    ([], "is in use by the process"), (["--gateways", 3], "--gateways differs from the existing")])
def test_second_supervisor_is_refused(up, start_up, arguments, cause):
    pids = up.read_pids()
    refused = start_up(*arguments)
    assert refused.process.wait(TIMEOUT_SECONDS) == 1
    assert cause in refused.read_output()
    assert up.read_pids() == pids


def test_used_port_is_reported(start_up):
    host = generate_loopback_address()
    with socket.create_server((host, BASE_PORT + 1)):
        refused = start_up("--hosts", host, "--base-port", BASE_PORT)
        assert refused.process.wait(TIMEOUT_SECONDS) == 1
    assert f"{host}:{BASE_PORT + 1}" in refused.read_output()
    assert "Address already in use" in refused.read_output()
    assert "resp_port of gateway-0" in refused.read_output()
    assert "--base-port" in refused.read_output()
    # The advised option works in the same directory.
    start_up("--hosts", host, "--base-port", BASE_PORT + 100).wait_until_started()


def test_each_host_runs_from_its_own_directory(start_up, tmp_path):
    hosts = [generate_loopback_address() for _ in range(3)]
    plan = tmp_path / "plan"
    run_tallytree("plan", "--gateways", 3, "--hosts", ",".join(hosts), "--base-port", BASE_PORT,
                  "--out", plan)
    processes = [start_up("--config", plan / "hosts" / host / "cluster.toml", "--host", host,
                          directory=tmp_path / host).wait_until_started() for host in hosts]
    config = ["--config", plan / "cluster.toml"]
    assert not any(word in up.read_output() for up in processes for word in ("curl", "init"))
    status_arguments = shlex.split(processes[0].read_output().splitlines()[-1])[1:]
    wait_until(lambda: "`tallytree init`" in run_tallytree(*status_arguments, cwd=plan,
                                                           check=False).stdout, "status names init")
    arguments = ["init", *status_arguments[1:]]
    refused = subprocess.run([BINARY, *arguments], cwd=plan / "hosts" / hosts[0],
                             capture_output=True, text=True)
    assert "has no admin.token; pass --token-file" in refused.stderr
    assert b"Created root, shard-0;" in subprocess.check_output([BINARY, *arguments], cwd=plan)
    wait_until(lambda: run_tallytree("status", *config, check=False).returncode == 0,
               "the cluster is healthy")
    run_tallytree("sale", "create", "concert", "--capacity", 5, *config)
    token = (plan / "secrets/client.token").read_text().strip()
    for node in tomllib.loads((plan / "cluster.toml").read_text())["node"]:
        if node["role"] == "gateway":
            with redis.Redis(node["host"], node["resp_port"], password=token) as client:
                assert client.execute_command("SALE.CLAIM", "concert", "order-1") == 1
    assert sorted(len(up.read_pids()) for up in processes) == [3, 3, 3]


@pytest.mark.usefixtures("require_namespaces")
@pytest.mark.parametrize("has_own_certificate", [False, True])
def test_clients_use_verified_tls_off_loopback(start_up, directory, has_own_certificate):
    run_tallytree("plan", "--gateways", 2, "--hosts", NAMESPACE_HOST, "--out", directory)
    config_path = directory / "cluster.toml"
    if has_own_certificate:
        subprocess.run("openssl req -x509 -newkey ed25519 -noenc -subj /CN=tickets -keyout own.key "
                       "-out own.crt -addext subjectAltName=DNS:tickets.example".split(),
                       cwd=directory, check=True)
        config_path.write_text(
            'client_certificate_file = "own.crt"\nclient_key_file = "own.key"\n'
            'client_ca_file = "own.crt"\nclient_tls_name = "tickets.example"\n'
            + config_path.read_text())
    up = start_up(prefix=IN_NEW_NAMESPACE).wait_until_started()
    in_namespace = ["nsenter", f"--target={up.process.pid}", "--user", "--net",
                    "--preserve-credentials"]
    assert "https://" in up.read_output()
    assert up.run_printed_commands(in_namespace)["seat"] == 1

    def run_status():
        return subprocess.run([*in_namespace, BINARY, "status", "--config", config_path],
                              capture_output=True, text=True).stdout

    wait_until(lambda: "is healthy" in run_status(), "the cluster is healthy")
    if has_own_certificate:
        config_path.write_text(config_path.read_text().replace("tickets.example", "other.example"))
    else:
        shutil.copy(directory / "secrets/root-0.crt", directory / "secrets/ca.crt")
    assert "certificate verify failed" in run_status()


def test_node_is_restarted_after_the_logs_are_removed(up: UpProcess) -> None:
    shutil.rmtree(up.directory / "logs")
    os.kill(up.read_pids()["root-1"], signal.SIGKILL)
    wait_until((up.directory / "logs/root-1.log").exists, "root-1 has a new log")
    wait_until(lambda: run_tallytree("status", "--config", up.directory / "cluster.toml",
                                     check=False).returncode == 0, "the cluster is healthy")


def test_reload_during_the_start_is_deferred(start_up: Callable[..., UpProcess]) -> None:
    up = start_up("--gateways", 1, "--hosts", generate_loopback_address(), "--base-port", BASE_PORT)
    wait_until((up.directory / "supervisor.pid").exists, "up has its pid file")
    up.process.send_signal(signal.SIGHUP)
    up.wait_until_started()
    wait_until(lambda: "reloaded" in (up.directory / "logs/root-0.log").read_text(), "it reloads")


def test_reloaded_drain_period_is_not_cut_short(up: UpProcess) -> None:
    config_path = up.directory / "cluster.toml"
    config_path.write_text("drain_period_ms = 11000\n" + config_path.read_text())
    up.process.send_signal(signal.SIGHUP)
    log_path = up.directory / "logs/gateway-1.log"
    wait_until(lambda: "reloaded the configuration" in log_path.read_text(), "it reloads")
    pid = up.read_pids()["gateway-1"]
    run_tallytree("plan", "--out", up.directory, "--remove", "gateway-1")
    up.process.send_signal(signal.SIGHUP)
    wait_until(lambda: not is_running(pid), "gateway-1 has exited")
    assert "info: stopped" in log_path.read_text()


def test_removed_gateway_drains_before_other_hosts_refuse_it(start_up: Callable[..., UpProcess],
                                                             tmp_path: Path) -> None:
    host, gateway_host = generate_loopback_address(), generate_loopback_address()
    config_path = tmp_path / "plan/cluster.toml"
    run_tallytree("plan", "--gateways", 2, "--hosts", host, "--gateway-hosts", gateway_host,
                  "--base-port", BASE_PORT, "--out", config_path.parent)
    processes = [start_up("--config", config_path, "--host", name,
                          directory=tmp_path / name).wait_until_started()
                 for name in (host, gateway_host)]
    run_tallytree("init", "--config", config_path)
    pid = processes[1].read_pids()["gateway-1"]
    run_tallytree("plan", "--out", config_path.parent, "--remove", "gateway-1")
    for up in processes:
        up.process.send_signal(signal.SIGHUP)
    log_path = tmp_path / host / "logs/root-0.log"
    wait_until(lambda: "reloaded" in log_path.read_text(), "the root reloads")
    assert not is_running(pid)
