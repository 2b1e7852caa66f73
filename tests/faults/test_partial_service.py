"""What is still served while a group has no leader, and what a failover must not repeat."""

import signal
import socket
import time

import pytest

from blackbox.history import Operation
from blackbox.protocols import encode_resp_command
from harness.cluster import wait_until
from harness.faults import Kill


def send_claims(experiment, keys):
    """Uses one connection per claim, because a pipelined reply waits for the earlier ones."""
    claims = [Operation("claim", "sale", experiment.gateway_ids[0], key=key) for key in keys]
    experiment.workload.send_operations(claims, leave_after=3)
    wait_until(lambda: all(claim.end for claim in claims), "every claim has an outcome")
    return {claim.outcome for claim in claims}


def test_retries_of_winners_are_answered_without_the_root(experiment):
    cluster, keys = experiment.cluster, [f"key-{index}" for index in range(40)]
    experiment.create_sale("sale")
    assert send_claims(experiment, keys) == {"ok"}
    roots = cluster.deployment.get_nodes("root")
    with experiment.record_outage("kill the root"):
        cluster.kill_nodes(roots)
        assert send_claims(experiment, keys) == {"ok"}
        assert send_claims(experiment, ["new-key"]) == {"unavailable"}
        for node in roots:
            cluster.start_node(node)
    experiment.wait_for_progress("sale")
    experiment.verify_history()


def test_stalled_follower_causes_no_handover_without_the_root(experiment):
    """The follower's last reply says that it reaches the root, but a successor could not serve."""
    cluster, keys = experiment.cluster, [f"key-{index}" for index in range(40)]
    experiment.create_sale("sale")
    assert send_claims(experiment, keys) == {"ok"}
    experiment.wait_for_progress("sale")
    roots, follower = cluster.deployment.get_nodes("root"), cluster.find_target("shard_follower")
    with experiment.record_outage("kill the root"):
        cluster.signal_node(follower, signal.SIGSTOP)
        cluster.kill_nodes(roots)
        time.sleep(0.12)  # Between the handover delay and the minimum election timeout.
        cluster.signal_node(follower, signal.SIGCONT)
        assert send_claims(experiment, keys) == {"ok"}
        for node in roots:
            cluster.start_node(node)
    experiment.wait_for_progress("sale")
    experiment.verify_history()


def test_keys_of_other_shards_are_served_without_one_shard(experiment):
    cluster, keys = experiment.cluster, [f"key-{index}" for index in range(40)]
    experiment.create_sale("sale")
    experiment.wait_for_progress("sale")
    replicas = cluster.deployment.get_nodes("shard", 0)
    with experiment.record_outage("kill shard 0"):
        cluster.kill_nodes(replicas)
        assert send_claims(experiment, keys) == {"ok", "unavailable"}
        for node in replicas:
            cluster.start_node(node)
    experiment.wait_for_progress("sale")
    assert send_claims(experiment, keys) == {"ok"}
    experiment.verify_history()


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP], ids=["kill", "pause"])
def test_root_elections_without_one_shard_stop_only_its_keys(experiment, signal_number):
    """The second election needs the vote of a replica that has restarted without that shard."""
    cluster = experiment.cluster
    experiment.create_sale("sale")
    experiment.wait_for_progress("sale")
    replicas = cluster.deployment.get_nodes("shard", 0)
    with experiment.record_outage("kill shard 0 and two root leaders"):
        cluster.kill_nodes(replicas)
        for election in range(2):
            leader = cluster.find_target("root_leader")
            cluster.signal_node(leader, signal_number)
            keys = [f"key-{election}-{index}" for index in range(40)]
            assert send_claims(experiment, keys) == {"ok", "unavailable"}
            if signal_number == signal.SIGSTOP:
                cluster.signal_node(leader, signal.SIGKILL)
            cluster.wait_for_exit(leader)
            cluster.start_node(leader)
            cluster.wait_until_healthy(cluster.get_group(leader))
        for node in replicas:
            cluster.start_node(node)
    experiment.wait_for_progress("sale")
    assert send_claims(experiment, keys) == {"ok"}
    experiment.verify_history()


def test_alarm_is_sent_once_across_failovers(experiment):
    cluster, deployment = experiment.cluster, experiment.deployment
    gateway = deployment.gateways[0]
    experiment.create_sale("steady")
    with socket.create_connection((gateway.host, gateway.resp_port), timeout=30) as connection:
        connection.sendall(encode_resp_command("AUTH", deployment.client_token)
                           + encode_resp_command("SUBSCRIBE", "soldout:sale"))
        experiment.create_sale("sale", 5, sold_count=5)
        experiment.wait_for_alarms("sale")
        for node in [*deployment.get_nodes("combiner"), cluster.find_target("root_leader")]:
            fault = Kill(cluster, node, experiment.generator)
            interval = experiment.inject_fault("kill", fault)
            time.sleep(0.2)
            experiment.repair_fault(fault, interval)
            cluster.wait_until_ready()
        experiment.wait_for_progress("steady")
        connection.sendall(encode_resp_command("QUIT"))
        with connection.makefile("rb") as replies:
            assert replies.read().count(b"\r\nsold_out\r\n") == 1
    experiment.verify_history()
