"""Replicas under a memory limit refuse new keys and sales, and serve everything else."""

import itertools
import signal
from collections.abc import Callable

import pytest

from api_clients import connect_socket, get_error, read_status
from local_cluster import Cluster, wait_until

MEMORY_LIMIT = 512 << 20
KEY_SIZE = 250
PIPELINE_LENGTH = 10_000
SHARD_REPLICAS = [f"shard-0-{index}" for index in range(3)]
MEMORY_FULL = (507, "memory_full")


def claim_new_keys(cluster: Cluster, sale: str, is_done: Callable[[], object] = bool) -> int:
    """Claims until an OOM reply or is_done(), and returns the number of granted seats."""
    seat_count = 0
    with connect_socket(cluster, "resp_port") as connection, connection.makefile("rb") as replies:
        connection.sendall(f"AUTH {cluster.read_token('client')}\r\n".encode())
        assert replies.readline() == b"+OK\r\n"
        first_index = read_status(cluster)["claims_received"]
        keys = (str(index).zfill(KEY_SIZE) for index in itertools.count(first_index))
        while not is_done():
            assert not cluster.list_exited_nodes()
            connection.sendall("".join(
                f"SALE.CLAIM {sale} {next(keys)}\r\n" for _ in range(PIPELINE_LENGTH)).encode())
            lines = [replies.readline() for _ in range(PIPELINE_LENGTH)]
            assert all(line.startswith((b":", b"-OOM ", b"-OVERLOADED ", b"-TRYAGAIN "))
                       for line in lines)
            seat_count += sum(line.startswith(b":") for line in lines)
            if any(line.startswith(b"-OOM ") for line in lines):
                break
    return seat_count


def find_replica(cluster: Cluster, role: str, state: str) -> str:
    return wait_until(lambda: [node_id for node_id in cluster.list_nodes(role)
                               if read_status(cluster, node_id)["raft_state"] == state],
                      f"the {role} has a {state}")[0]


def list_memory_warnings(cluster: Cluster) -> list[str]:
    warnings = cluster.run_json_command("status", check=False)["warnings"]
    return [warning for warning in warnings if "memory budget" in warning]


def set_budget(cluster: Cluster, mebibytes: int, node_id: str) -> None:
    """Reloads node_id alone with this budget."""
    text = cluster.config_path.read_text()
    cluster.config_path.write_text(f"memory_budget_mib = {mebibytes}\n{text}")
    cluster.send_signal(signal.SIGHUP, node_id)
    wait_until(lambda: read_status(cluster, node_id)["memory_budget_bytes"] == mebibytes << 20,
               f"{node_id} has the new budget")
    cluster.config_path.write_text(text)


def is_creation_refused(cluster: Cluster) -> bool:
    name = f"probe-{read_status(cluster)['sale_count']}"
    response = cluster.send_with_retries("PUT", f"/v1/sales/{name}", {"capacity": 1})
    assert response.status in (200, 201) or get_error(response) == MEMORY_FULL
    return response.status == 507


@pytest.mark.parametrize("limit_option", ["--data", "--as"])
def test_shard_at_its_limit_refuses_only_new_keys_and_sales(plan_cluster, limit_option):
    cluster = plan_cluster(gateways=2, shards=1)
    cluster.command_prefix = ["prlimit", f"{limit_option}={MEMORY_LIMIT}"]
    cluster.start_cluster()
    hold_sale = cluster.create_sale(10, hold_seconds=3600, waitlist_capacity=0)
    holds = {key: cluster.claim_seat(hold_sale, key).body for key in ("confirmed", "released")}
    sale = cluster.create_sale(100_000_000)
    assert not list_memory_warnings(cluster)

    seat_count = claim_new_keys(cluster, sale, lambda: list_memory_warnings(cluster))
    assert cluster.run_json_command("status")["healthy"]
    follower, leader = (find_replica(cluster, "shard", state) for state in ("follower", "leader"))
    with cluster.pause_nodes(follower):
        assert claim_new_keys(cluster, sale) > seat_count / 10
        wait_until(lambda: is_creation_refused(cluster), "a new sale is refused")
        problems = cluster.run_json_command("status", check=False)["problems"]
        assert any("has reached its memory budget" in problem for problem in problems)
        cluster.kill_nodes(leader)

    # The next leader has discarded the entries that the paused follower lacks. That one therefore
    # loads a snapshot beside its old state.
    wait_until(lambda: any("sending a snapshot" in cluster.get_log_path(node_id).read_text()
                           for node_id in SHARD_REPLICAS), "the follower gets a snapshot")
    cluster.start_nodes(leader)
    cluster.wait_until_ready(leader)
    claim_new_keys(cluster, sale)
    assert cluster.send_with_retries(
        "PUT", f"/v1/sales/{sale}", {"capacity": 100_000_000}).status == 200
    assert cluster.claim_seat(hold_sale, "confirmed").body == holds["confirmed"]
    path = f"/v1/sales/{hold_sale}/claims"
    assert cluster.send_with_retries("POST", f"{path}/confirmed/confirm", {
        "expires_at": holds["confirmed"]["expires_at"]}).status == 200
    assert cluster.send_with_retries("POST", f"{path}/released/release").status == 200

    cluster.kill_nodes(*SHARD_REPLICAS)
    cluster.start_nodes(*SHARD_REPLICAS)
    cluster.wait_until_ready(*SHARD_REPLICAS)
    assert cluster.send_with_retries("GET", f"{path}/confirmed").body["status"] == "confirmed"

    cluster.run_command("sale", "close", sale)
    cluster.run_command("sale", "delete", sale)
    cluster.wait_until_healthy()
    wait_until(lambda: not is_creation_refused(cluster), "a new sale is accepted")
    assert claim_new_keys(cluster, cluster.create_sale(100_000_000)) > seat_count / 2


@pytest.mark.parametrize("state", ["leader", "follower"])
def test_budget_of_any_replica_applies_and_is_reloaded(plan_cluster, state):
    cluster = plan_cluster(gateways=2, shards=1)
    cluster.start_cluster()
    sale = cluster.create_sale(100_000)
    grant = cluster.claim_seat(sale, "first").body
    shard, root = (find_replica(cluster, role, state) for role in ("shard", "root"))

    set_budget(cluster, 1, shard)
    wait_until(lambda: is_creation_refused(cluster), "a new sale is refused")
    assert get_error(cluster.claim_seat(sale, "new")) == MEMORY_FULL
    assert cluster.claim_seat(sale, "first").body == grant
    assert get_error(cluster.send_request("GET", f"/v1/sales/{sale}/claims/new"))[1] == "no_seat"
    batch = cluster.send_request("POST", f"/v1/sales/{sale}/batch/claim",
                                 {"keys": ["first", "other"]}).body
    assert [batch["outcomes"][result[0]]["code"] for result in batch["results"]] == [
        "granted", "memory_full"]
    metrics = cluster.send_request("GET", "/metrics", node_id=shard).body
    assert 'tallytree_memory_budget_bytes{group="shard-0"} 1048576' in metrics
    assert 'outcome="memory_full"} 2' in cluster.send_request("GET", "/metrics").body

    set_budget(cluster, 100_000, shard)
    wait_until(lambda: not is_creation_refused(cluster), "a new sale is accepted")
    assert cluster.claim_seat(sale, "new").body["seat"] == 2

    set_budget(cluster, 1, root)
    wait_until(lambda: is_creation_refused(cluster), "a new sale is refused")
    assert cluster.claim_seat(sale, "last").body["seat"] == 3
