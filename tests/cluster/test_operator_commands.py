"""`init`, `status` and `sale`, and a node's response to bad input at start."""

import csv
import json
import re
import shutil
import socket
import string
import subprocess
import tomllib
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from http.server import BaseHTTPRequestHandler, HTTPServer
from threading import Thread

import pytest

from local_cluster import BINARY, Cluster, run_tallytree, wait_until


def test_init_waits_for_every_replica_and_is_repeatable(plan_cluster):
    cluster = plan_cluster()
    cluster.start_nodes(*(node_id for node_id in cluster.nodes if node_id != "shard-1-2"))
    wait_until(lambda: sum(node["reachable"] for node in cluster.run_json_command(
        "status", check=False)["nodes"]) == len(cluster.nodes) - 1, "the nodes have started")
    result = cluster.run_command("init", "--timeout", 0.3, check=False)
    assert result.returncode == 1 and "shard-1-2 is unreachable" in result.stderr
    assert "the group root is not initialized" in cluster.run_command("status", check=False).stdout

    cluster.start_nodes("shard-1-2")
    result = cluster.run_command("init", "--token-file", cluster.secrets_directory / "client.token",
                                 check=False)
    assert result.returncode == 1 and "403 forbidden" in result.stderr
    assert "Created root, shard-0, shard-1;" in cluster.run_command("init").stdout
    sale = cluster.create_sale(5)
    grant = cluster.claim_seat(sale, "key").body
    assert "Already initialized" in cluster.run_command("init").stdout
    assert cluster.claim_seat(sale, "key").body == grant


@contextmanager
def serve_statuses(cluster: Cluster, node_ids: list[str],
                   get_fields: Callable[[dict[str, str]], dict[str, object]]) -> Iterator[None]:
    """Answers in place of each node, with its identity and the fields for its configuration."""
    cluster_id = tomllib.loads(cluster.config_path.read_text())["cluster_id"]

    class StatusHandler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            node = nodes[self.server]
            self.send_response(200)
            self.end_headers()
            self.wfile.write(json.dumps(
                {"id": node["id"], "cluster_id": cluster_id, **get_fields(node)}).encode())

    nodes: dict[object, dict[str, str]] = {}
    with ExitStack() as stack:
        for node_id in node_ids:
            server = stack.enter_context(HTTPServer(cluster.get_address(node_id), StatusHandler))
            nodes[server] = cluster.nodes[node_id]
            Thread(target=server.serve_forever, args=[0.01]).start()
            stack.callback(server.shutdown)
        yield


def test_init_refuses_beside_a_gateway_of_an_earlier_release_that_knows_a_sale(
        plan_cluster: Callable[..., Cluster]) -> None:
    cluster = plan_cluster(shards=1)
    cluster.start_nodes(*cluster.list_nodes("root"), *cluster.list_nodes("shard"))
    with serve_statuses(cluster, ["gateway-0"], lambda _: {"sale_count": 1}):
        result = cluster.run_command("init", check=False)
    assert result.returncode == 1 and "gateway-0 knows a sale" in result.stderr


def test_init_waits_for_a_healthy_follower(plan_cluster):
    cluster = plan_cluster(shards=1)
    healthy_counts = {"root": 2, "shard": 1}
    replicas = cluster.list_nodes("root") + cluster.list_nodes("shard")
    with serve_statuses(cluster, replicas, lambda node: {
            "initialized": True, "healthy_replicas": healthy_counts[node["role"]],
            "raft_state": "leader" if node["id"].endswith("-0") else "follower"}):
        result = cluster.run_command("init", "--timeout", 0.3, check=False)
        assert result.returncode == 1 and "shard-0 has no healthy follower" in result.stderr
        healthy_counts["shard"] = 2
        assert "Already initialized" in cluster.run_command("init").stdout


def expect_init_refusal_after_disk_loss(cluster, node_ids, expected_error):
    cluster.kill_nodes(*node_ids)
    for node_id in node_ids:
        shutil.rmtree(cluster.get_data_directory(node_id))
    cluster.start_nodes(*node_ids)
    result = cluster.run_command("init", check=False)
    assert result.returncode == 1 and expected_error in result.stderr
    assert "the group root is not initialized" in cluster.run_command("status", check=False).stdout


def test_init_refuses_an_empty_root_beside_initialized_shards(cluster):
    root_nodes = cluster.list_nodes("root")
    expect_init_refusal_after_disk_loss(cluster, root_nodes, "all root replicas are empty")


@pytest.mark.parametrize("is_sale_deleted, expected_error", [
    (False, "knows a sale"), (True, "has seen a lost root's commits")])
def test_init_refuses_empty_disks_until_no_node_remembers_the_root(
        cluster: Cluster, is_sale_deleted: bool, expected_error: str) -> None:
    sale = cluster.create_sale(1)
    cluster.claim_seat(sale, "fan")
    if is_sale_deleted:
        cluster.run_command("sale", "delete", sale)
        wait_until(lambda: not any(node["sale_count"] for node in cluster.run_json_command(
            "status", check=False)["nodes"] if node["role"] != "shard"), "no node knows the sale")
    replicas = cluster.list_nodes("root") + cluster.list_nodes("shard")
    expect_init_refusal_after_disk_loss(cluster, replicas, expected_error)

    cluster.kill_nodes(*cluster.nodes)
    cluster.start_cluster()
    assert cluster.claim_seat(cluster.create_sale(10), "fan").body["seat"] == 1


def test_status_reports_failures_and_what_is_safe_to_stop(cluster):
    def list_unsafe_nodes():
        return [node_id for node_id in cluster.nodes if cluster.run_command(
            "status", "--safe-to-stop", node_id, check=False).returncode != 0]

    wait_until(lambda: not list_unsafe_nodes(), "every node is safe to stop")
    cluster.kill_nodes("shard-1-0", "combiner-0", "gateway-0", "gateway-1")
    expected_nodes = ["shard-1-1", "shard-1-2", "combiner-1", "gateway-2"]
    wait_until(lambda: list_unsafe_nodes() == expected_nodes, "only their substitutes are unsafe")
    result = cluster.run_command("status", "--json", check=False)
    status = json.loads(result.stdout)
    assert (result.returncode, status["healthy"]) == (1, False)
    assert [node["id"] for node in status["nodes"] if not node["reachable"]] == [
        "shard-1-0", "combiner-0", "gateway-0", "gateway-1"]
    for _ in range(5):
        assert cluster.run_json_command("sale", "list") == {"sales": []}


def test_status_watch_reports_message_rates(shared_cluster):
    with subprocess.Popen([BINARY, "status", "--config", shared_cluster.config_path, "--watch",
                           "--interval", "1", "--json"], stdout=subprocess.PIPE) as process:
        polls = [json.loads(process.stdout.readline()) for _ in range(2)]
        process.terminate()
    assert not any("messages_per_second" in node for node in polls[0]["nodes"])
    assert all(0 < node["messages_per_second"] < 20_000 for node in polls[1]["nodes"])


def test_sale_lifecycle(shared_cluster):
    def run_sale(*arguments):
        return shared_cluster.run_json_command("sale", *arguments)

    created = run_sale("create", "tour:1", "--capacity", "010", "--max-quantity", 4)
    assert (created["capacity"], created["max_quantity"]) == (10, 4)
    assert created in run_sale("list")["sales"]
    assert "tour:1" in shared_cluster.run_command("sale", "list").stdout
    key = "a/b c?%41#"
    assert shared_cluster.claim_seat("tour:1", key, body={"quantity": 3}).body["seat"] == 1
    assert run_sale("pause", "tour:1")["state"] == "paused"
    assert run_sale("resume", "tour:1")["state"] == "open"
    assert run_sale("void", "tour:1", key)["quantity"] == 3
    assert run_sale("close", "tour:1")["granted"] == 3
    lines = shared_cluster.run_command("sale", "export", "tour:1", "--json").stdout.splitlines()
    assert [(row["seat"], row["key"], row["voided"]) for row in map(json.loads, lines)] == [
        (seat, key, True) for seat in (1, 2, 3)]
    assert run_sale("delete", "tour:1")["state"] == "deleted"
    assert "unknown_sale" in shared_cluster.run_command("sale", "show", "tour:1",
                                                        check=False).stderr
    scheduled = run_sale("create", "tour:2", "--capacity", 1, "--opens-at", "2100-01-01T00:00:00Z")
    assert scheduled["state"] == "scheduled"


def test_voided_seats_are_resold_through_a_new_sale(shared_cluster):
    sale = shared_cluster.create_sale(3)
    seats = shared_cluster.claim_seats(sale, ["a", "b", "c"])
    shared_cluster.run_command("sale", "void", sale, "b")
    rows = csv.DictReader(shared_cluster.run_command("sale", "export", sale).stdout.splitlines())
    voided_seats = [int(row["seat"]) for row in rows if row["voided"] == "true"]
    assert voided_seats == [seats["b"]]
    assert shared_cluster.claim_seat(sale, "d").body["code"] == "sold_out"

    resale = shared_cluster.create_sale(len(voided_seats))
    assert voided_seats[shared_cluster.claim_seat(resale, "d").body["seat"] - 1] == seats["b"]
    assert shared_cluster.claim_seat(resale, "e").body["code"] == "sold_out"
    assert shared_cluster.claim_seat(sale, "b").body["code"] == "voided"


def test_csv_export_spans_pages_and_keeps_keys_as_text(shared_cluster, tmp_path):
    escaped_keys = ["=1+1", "@SUM(A1)", "007", "1e5", "'quoted", "MAR-1", '+a,"b"']
    keys = [*escaped_keys, 'a,"b"\\', *(f"key-{index}" for index in range(60_000))]
    sale = shared_cluster.create_sale(len(keys))
    seats = shared_cluster.claim_seats(sale, keys)
    output_path = tmp_path / "seats.csv"
    shared_cluster.run_command("sale", "export", sale, "--output", output_path)
    rows = list(csv.DictReader(output_path.read_text().splitlines()))
    assert [int(row["seat"]) for row in rows] == list(range(1, len(keys) + 1))
    assert {row["key"]: int(row["seat"]) for row in rows} == {
        "'" + key if key in escaped_keys else key: seat for key, seat in seats.items()}


def test_csv_export_has_no_formula_with_any_separator(shared_cluster):
    separators = [character for character in string.punctuation + " " if character not in "\"'"]
    keys = [f"order{separator}{text}{separator}" for separator in separators
            for text in ("=6*7", "+A1", "-A1", "@SUM(A1)", ' =1', '"=1"', "'=1")]
    sale = shared_cluster.create_sale(len(keys))
    seats = shared_cluster.claim_seats(sale, keys)
    lines = shared_cluster.run_command("sale", "export", sale).stdout.splitlines()
    for separator in separators:
        cells = [cell.strip(' "') for line in lines for cell in line.split(separator)]
        assert [cell for cell in cells if cell.startswith(("=", "+", "-", "@"))] == [], separator
    # The rule of docs/cli.md.
    assert {re.sub(r"(?<![A-Za-z0-9])'(.)", r"\1", row["key"]): int(row["seat"])
            for row in csv.DictReader(lines)} == seats


def test_export_tries_a_silent_gateway_at_most_once(cluster):
    sale = cluster.create_sale(120_000)
    cluster.claim_seats(sale, [f"key-{index}" for index in range(120_000)], "gateway-1")
    cluster.kill_nodes("gateway-0")
    with socket.create_server(cluster.get_address("gateway-0")) as listener:
        assert len(cluster.export_seats(sale)) == 120_000
        listener.setblocking(False)
        with pytest.raises(BlockingIOError):
            for _ in range(2):
                listener.accept()[0].close()


def test_gap_report_lists_a_seat_whose_client_left(cluster):
    sale = cluster.create_sale(10)
    cluster.claim_seat(sale, "delivered")
    # Without combiners the gateway cannot answer before it sees the connection close.
    with cluster.pause_nodes(*cluster.list_nodes("combiner")):
        with socket.create_connection(cluster.get_address(port="resp_port")) as connection:
            connection.sendall(f"AUTH {cluster.read_token('client')}\r\n"
                               f"SALE.CLAIM {sale} departed\r\n".encode())
            assert connection.recv(5) == b"+OK\r\n"
    output = wait_until(lambda: cluster.run_command("sale", "gaps", sale, "--json").stdout,
                        "the seat is reported")
    assert (json.loads(output)["seat"], json.loads(output)["key"]) == (2, "departed")


def test_surviving_seats_are_exported_after_a_shard_is_lost(cluster):
    sale = cluster.create_sale(1000)
    seats = cluster.claim_seats(sale, [f"key-{index}" for index in range(200)])
    lost_nodes = ["shard-0-0", "shard-0-1", "shard-0-2"]
    cluster.kill_nodes(*lost_nodes)
    for node_id in lost_nodes:
        shutil.rmtree(cluster.get_data_directory(node_id))
    cluster.start_nodes(*lost_nodes)
    assert "Created shard-0;" in cluster.run_command("init").stdout
    wait_until(lambda: "data_loss" in cluster.run_command("sale", "show", sale, check=False).stderr,
               "the loss is detected")

    result = cluster.run_command("sale", "export", sale, "--json", check=False)
    assert result.returncode == 3 and "only the seats that survived" in result.stderr
    exported = {row["key"]: row["seat"] for row in map(json.loads, result.stdout.splitlines())}
    assert exported and exported.items() < seats.items()
    assert cluster.claim_seat(sale, "new").body["code"] == "data_loss"
    assert cluster.claim_seat(cluster.create_sale(1), "new").body["seat"] == 1


def test_failed_export_keeps_the_previous_file(shared_cluster, tmp_path):
    output_path = tmp_path / "seats.csv"
    output_path.write_text("previous")
    result = shared_cluster.run_command("sale", "export", "missing", "-o", output_path, check=False)
    assert result.returncode == 1 and "unknown_sale" in result.stderr
    assert [path.read_text() for path in tmp_path.iterdir()] == ["previous"]


@pytest.mark.parametrize("arguments, cause", [
    ("sale create a/b --capacity 1", "invalid sale name 'a/b'"),
    ("sale create name --capacity 0", "--capacity"),
    ("sale create name --capacity 1 --opens-at tomorrow", "opens_at"),
    ("sale void name ..", "invalid key"),
    ("sale export name --format xml", "--format must be csv or jsonl"),
    ("status --safe-to-stop gateway-99", "no [[node]] with id 'gateway-99'"),
])
def test_invalid_argument_names_its_cause(shared_cluster, arguments, cause):
    result = shared_cluster.run_command(*arguments.split(), check=False)
    assert result.returncode in (1, 2)
    assert cause in result.stderr


def run_refused_node(cluster, node_id, data_directory):
    result = cluster.run_command("node", "--id", node_id, "--data-dir", data_directory, check=False)
    assert result.returncode == 1
    return result.stderr


def test_broken_config_names_the_file_and_line(plan_cluster):
    cluster = plan_cluster()
    lines = cluster.config_path.read_text().replace("resp_port", "redis_port", 1).splitlines()
    cluster.config_path.write_text("\n".join(lines))
    line_number = 1 + next(index for index, line in enumerate(lines) if "redis_port" in line)
    assert f"{cluster.config_path}:{line_number}: unknown key 'redis_port'" in run_refused_node(
        cluster, "root-0", cluster.get_data_directory("root-0"))
    assert "missing.toml: cannot read" in run_tallytree(
        "status", "--config", cluster.directory / "missing.toml", check=False).stderr


def test_used_port_is_refused_and_the_running_node_continues(shared_cluster, tmp_path):
    assert "Address already in use" in run_refused_node(shared_cluster, "root-0", tmp_path)
    shared_cluster.wait_until_healthy()


def test_data_directory_of_another_node_or_cluster_is_refused(cluster, plan_cluster):
    cluster.kill_nodes("root-0", "shard-0-0")
    data_directory = cluster.get_data_directory("root-0")
    error = run_refused_node(cluster, "shard-0-0", data_directory)
    assert "root-0" in error and "shard-0-0" in error
    assert "cluster" in run_refused_node(plan_cluster(), "root-0", data_directory).replace(
        str(data_directory), "")
    cluster.start_nodes("root-0", "shard-0-0")
    cluster.wait_until_healthy()


@pytest.mark.parametrize("option", ["--opens-at", "--token-file"])
def test_empty_option_value_does_not_open_a_scheduled_sale(shared_cluster, option):
    sale = shared_cluster.create_sale(5, opens_at="2099-01-01T00:00:00Z")
    result = shared_cluster.run_command("sale", "create", sale, "--capacity", 5, option, "",
                                        check=False)
    assert result.returncode == 2
    assert f"{option}: the value must not be empty" in result.stderr
    assert shared_cluster.run_json_command("sale", "show", sale)["state"] == "scheduled"
