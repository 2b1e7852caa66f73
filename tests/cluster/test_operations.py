"""The procedures of docs/operations.md, each while a sale is running."""

import shutil
import signal
import time

import pytest

from claim_load import ClaimLoad
from local_cluster import TIMEOUT_SECONDS, generate_loopback_address, run_tallytree, wait_until


def parse_plan_steps(output):
    """Returns the node ids of the "Start:" and "Restart one at a time:" lines."""
    steps = dict(line.split(": ", 1) for line in output.splitlines() if ": " in line)
    return steps.get("Start", "").split(), steps.get("Restart one at a time", "").split()


def get_node_status(cluster, node_id):
    return cluster.send_request("GET", "/v1/status", node_id=node_id).body


def test_rolling_restart_fails_no_client(cluster):
    with ClaimLoad(cluster) as load:
        for node_id in cluster.nodes:
            cluster.restart_node(node_id)
            load.wait_for_claims()
    assert cluster.run_command("sale", "gaps", load.sale, "--json").stdout == ""


def test_gateways_combiners_and_shards_are_added_during_a_sale(plan_cluster):
    cluster = plan_cluster("--combiners", "2,2", gateways=4, shards=1)
    cluster.start_cluster()
    with ClaimLoad(cluster) as load:
        result = cluster.run_plan("--extend", "--gateways", 6, "--combiners", "3,3", "--shards", 2)
        new_nodes, restarted_nodes = parse_plan_steps(result.stdout)
        assert new_nodes == ["shard-1-0", "shard-1-1", "shard-1-2", "combiner-4", "combiner-5",
                             "gateway-4", "gateway-5"]
        cluster.send_signal(signal.SIGHUP)
        cluster.start_nodes(*new_nodes)
        assert "Created shard-1;" in cluster.run_command("init").stdout
        assert not restarted_nodes
        cluster.wait_until_healthy()

    for key, seat in list(load.seats.items())[:20]:
        assert cluster.claim_seat(load.sale, key, "gateway-5").body["seat"] == seat
    assert get_node_status(cluster, "shard-1-0")["stored_key_count"] == 0
    with ClaimLoad(cluster):
        wait_until(lambda: get_node_status(cluster, "shard-1-0")["stored_key_count"] > 0,
                   "the new shard stores keys of the new sale")


def test_cluster_without_combiners_gets_a_shard_and_then_combiners(plan_cluster):
    cluster = plan_cluster("--combiners", 0, gateways=2, shards=1)
    cluster.start_cluster()
    for options in (("--shards", 2), ("--combiners", 2)):
        assert not cluster.list_nodes("combiner")
        with ClaimLoad(cluster):
            new_nodes, restarted_nodes = parse_plan_steps(
                cluster.run_plan("--extend", *options).stdout)
            assert not restarted_nodes
            cluster.send_signal(signal.SIGHUP)
            cluster.start_nodes(*new_nodes)
            cluster.run_command("init")
            cluster.wait_until_healthy()
        with ClaimLoad(cluster):
            wait_until(lambda: get_node_status(cluster, "shard-1-0")["stored_key_count"] > 0,
                       "the new shard stores keys of the new sale")


@pytest.mark.parametrize("combiner_count", [0, 2])
def test_gateways_stay_ready_while_a_shard_is_added(plan_cluster, combiner_count):
    cluster = plan_cluster("--combiners", combiner_count, gateways=2, shards=1)
    cluster.start_cluster()
    cluster.create_sale(1)
    new_nodes, _ = parse_plan_steps(cluster.run_plan("--extend", "--shards", 2).stdout)
    cluster.send_signal(signal.SIGHUP)
    cluster.start_nodes(*new_nodes)
    cluster.run_command("init")
    for restarted_nodes in [], cluster.list_nodes("root"):
        # A root replica that restarts before its turn has the new number of shards.
        for node_id in restarted_nodes:
            cluster.kill_nodes(node_id)
            cluster.start_nodes(node_id)
            cluster.wait_until_ready(node_id)
        time.sleep(2)  # A gateway without a path to a shard is unready after 0.9 s.
        wait_until(lambda: cluster.is_ready("gateway-0"), "the gateway is ready", timeout=10)


def add_shard_and_restart_the_root(cluster) -> None:
    new_nodes, _ = parse_plan_steps(cluster.run_plan("--extend", "--shards", 2).stdout)
    cluster.send_signal(signal.SIGHUP)
    cluster.start_nodes(*new_nodes)
    cluster.run_command("init")
    cluster.kill_nodes(*cluster.list_nodes("root"))
    cluster.start_nodes(*cluster.list_nodes("root"))


def test_hold_loses_no_time_while_every_gateway_is_cut_off_from_another_shard(plan_cluster):
    cluster = plan_cluster("--combiners", 0, gateways=2, shards=1)
    cluster.start_cluster()
    sale = cluster.create_sale(1, hold_seconds=1, waitlist_capacity=0)
    config_with_one_shard = cluster.config_path.read_text()
    add_shard_and_restart_the_root(cluster)
    gateways = cluster.list_nodes("gateway")
    cluster.kill_nodes(*gateways)
    cluster.start_nodes(*gateways)
    cluster.wait_until_ready(*gateways)
    cluster.create_sale(1)
    config_with_two_shards = cluster.config_path.read_text()
    cluster.kill_nodes(*gateways)
    cluster.config_path.write_text(config_with_one_shard)
    cluster.start_nodes(*gateways)
    time.sleep(2)  # A gateway without a path to a shard is unready after 0.9 s.
    assert cluster.claim_seat(sale, "holder").status == 200
    assert not any(map(cluster.is_ready, gateways))

    def get_hold_status() -> str:
        return cluster.send_with_retries("GET", f"/v1/sales/{sale}/claims/holder").body["status"]

    time.sleep(3)
    assert get_hold_status() == "held"

    # One ready gateway suffices, although the other stays unready.
    cluster.kill_nodes("gateway-1")
    cluster.config_path.write_text(config_with_two_shards)
    cluster.start_nodes("gateway-1")
    wait_until(lambda: get_hold_status() == "expired", "the hold expires", timeout=20)
    assert not cluster.is_ready("gateway-0")


def test_gateways_stay_ready_after_a_root_crash_while_a_shard_is_added(plan_cluster):
    cluster = plan_cluster("--combiners", 0, gateways=2, shards=1)
    cluster.start_cluster()
    add_shard_and_restart_the_root(cluster)
    sale = cluster.create_sale(20)
    time.sleep(2)  # A gateway without a path to a shard is unready after 0.9 s.
    assert cluster.is_ready("gateway-0")
    assert {cluster.claim_seat(sale, f"key-{index}").status for index in range(20)} == {200}


@pytest.mark.parametrize("routing", ["tree", "pyramid"])
def test_a_level_and_a_part_of_the_combiners_retire_during_a_sale(plan_cluster, routing: str):
    cluster = plan_cluster("--combiners", "4,2", "--routing", routing, gateways=4, shards=1)
    cluster.start_cluster()
    refusal = run_tallytree("plan", "--out", cluster.directory, "--remove", "combiner-3",
                            check=False)
    assert "retire that node with --shrink" in refusal.stderr
    retired_nodes = [f"combiner-{index}" for index in range(2, 6)]
    with ClaimLoad(cluster):
        assert cluster.run_plan("--shrink", "--combiners", 2).stdout.endswith(
            f"with: {' '.join(retired_nodes)}\n")
        cluster.send_signal(signal.SIGHUP)
        cluster.wait_until_healthy()
        claim_counts = [get_node_status(cluster, node)["claims_received"] for node in retired_nodes]
        cluster.claim_seats(cluster.create_sale(100), list(map(str, range(100))), "gateway-3")
        assert claim_counts == [get_node_status(cluster, node)["claims_received"]
                                for node in retired_nodes]
        cluster.run_plan("--remove", ",".join(retired_nodes))
        cluster.send_signal(signal.SIGHUP)
        cluster.wait_until_healthy()
    wait_until(lambda: "combiner-5 is removed" in cluster.get_log_path("root-0").read_text(),
               "the root refuses a removed combiner that still runs")
    assert "Start: combiner-6\n" in cluster.run_plan("--extend", "--combiners", 3).stdout


def test_nodes_refuse_a_file_that_lacks_a_shard_in_use(cluster):
    with ClaimLoad(cluster):
        config_text = cluster.config_path.read_text()
        cluster.config_path.write_text("[[node]]".join(
            table for table in config_text.split("[[node]]") if "shard-1-" not in table))
        cluster.send_signal(signal.SIGHUP)
        for node_id in ("root-0", "combiner-0", "gateway-0"):
            (error,) = wait_until(lambda: get_node_status(cluster, node_id)["reload_errors"],
                                  f"{node_id} refuses the file")
            assert "the file has 1 shards, but sales use 2" in error
        cluster.config_path.write_text(config_text)


def test_shard_that_is_added_again_refuses_the_directory_of_the_retired_one(cluster):
    replicas = ["shard-1-0", "shard-1-1", "shard-1-2"]
    cluster.run_command("shards", "--count", 1)
    cluster.run_plan("--shrink", "--shards", 1)
    cluster.kill_nodes(*replicas)
    cluster.run_plan("--extend", "--shards", 2)
    cluster.start_nodes("shard-1-0")
    assert cluster.processes.pop("shard-1-0").wait(TIMEOUT_SECONDS) == 1
    assert "generation 1" in cluster.get_log_path("shard-1-0").read_text()


def test_dead_replicas_move_to_a_new_host(cluster):
    new_host = generate_loopback_address()
    with ClaimLoad(cluster, retried_statuses=(503,)) as load:
        for index in range(3):
            moved_nodes = [f"root-{index}", f"shard-0-{index}"]
            cluster.kill_nodes(*moved_nodes)
            for node_id in moved_nodes:
                shutil.rmtree(cluster.get_data_directory(node_id))
                cluster.run_plan("--move", f"{node_id}={new_host}")
            cluster.send_signal(signal.SIGHUP)
            cluster.start_nodes(*moved_nodes)
            cluster.wait_until_healthy()
            load.wait_for_claims()
    assert {cluster.nodes[node_id]["host"] for node_id in cluster.list_nodes("root")} == {new_host}


def test_certificate_authority_is_rotated_on_sighup(cluster, tmp_path):
    old_secrets = shutil.copytree(cluster.secrets_directory, tmp_path / "secrets")

    def reload_nodes():
        def count_reloads(node_id):
            return cluster.get_log_path(node_id).read_text().count("reloaded the certificates")
        counts = {node_id: count_reloads(node_id) for node_id in cluster.nodes}
        cluster.send_signal(signal.SIGHUP)
        wait_until(lambda: all(count_reloads(node_id) > count for node_id, count in counts.items()),
                   "every node has reloaded")

    with ClaimLoad(cluster):
        for step in ("add-ca", "rotate-certificates", "remove-old-ca"):
            cluster.run_command("secrets", step)
            reload_nodes()
        # A restarted node trusts only the new CA, so it connects only to peers that reloaded.
        for node_id in ("gateway-0", "combiner-0", "shard-0-1", "root-1"):
            cluster.restart_node(node_id)
        cluster.wait_until_healthy()

    cluster.stop_node("gateway-2")
    for name in ("gateway-2.crt", "gateway-2.key"):
        shutil.copy(old_secrets / name, cluster.secrets_directory)
    # gateway-2 starts only if it trusts its own certificate. Its peers do not reload this file.
    with (cluster.secrets_directory / "ca.crt").open("a") as authorities:
        authorities.write((old_secrets / "ca.crt").read_text())
    cluster.get_log_path("gateway-2").unlink()
    cluster.start_nodes("gateway-2")
    wait_until(lambda: "unknown ca" in cluster.get_log_path("gateway-2").read_text(),
               "the old certificate is refused")
    assert not cluster.is_ready("gateway-2")


def test_tokens_are_added_rotated_and_revoked_on_sighup(cluster):
    sale = cluster.create_sale(10)

    def apply_change(*arguments):
        cluster.run_command("secrets", *arguments)
        cluster.send_signal(signal.SIGHUP)

    def wait_for_status(token, expected_status):
        wait_until(lambda: cluster.send_request(
            "GET", f"/v1/sales/{sale}", token=None,
            headers={"Authorization": f"Bearer {token}"}).status == expected_status,
            f"the token gets status {expected_status}")

    apply_change("add-token", "checkout.client")
    first_token = cluster.read_token("checkout.client")
    wait_for_status(first_token, 200)
    apply_change("rotate-token", "checkout.client")
    second_token = cluster.read_token("checkout.client")
    wait_for_status(second_token, 200)
    wait_for_status(first_token, 401)
    apply_change("revoke-token", "checkout.client")
    wait_for_status(second_token, 401)
