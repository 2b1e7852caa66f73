"""Misbehaving clients. The recorded clients beside them must keep every promise."""

import signal
import socket
import time
from contextlib import ExitStack

import pytest

from blackbox.checks import CheckOptions
from blackbox.history import get_time
from harness.cluster import wait_until
from harness.experiment import MIXED_TRAFFIC, READ_TRAFFIC, UNLIMITED_CAPACITY
from harness.faults import FAULTS
from harness.flood import run_flood
from harness.scenarios import prepare_sell_outs, run_random_faults, start_sell_outs

MAX_RESIDENT_BYTES = 512 << 20


@pytest.fixture(autouse=True)
def start_sales(experiment):
    experiment.create_sale("steady", traffic=MIXED_TRAFFIC)
    experiment.deployment.create_sale("flood", UNLIMITED_CAPACITY * 10)


def assert_bounded_memory(cluster):
    for node in cluster.nodes:
        if node.role in ("gateway", "combiner"):
            assert cluster.measure_resources(node)["resident_bytes"] < MAX_RESIDENT_BYTES, node.id


def sell_out_beside_flood(experiment):
    sales = prepare_sell_outs(experiment)
    start_sell_outs(experiment, sales)
    for sale in sales:
        experiment.wait_for_alarms(sale)
    experiment.wait_for_progress("steady")
    time.sleep(2)
    assert_bounded_memory(experiment.cluster)


def test_saturation(experiment):
    deployment = experiment.deployment
    with run_flood(deployment, deployment.gateways * 4, "flood") as flood:
        sell_out_beside_flood(experiment)
    assert flood.count_replies("granted") > 0
    experiment.verify_history()


def test_retry_storm_during_an_outage_is_refused(experiment):
    """With the root paused, the offered load exceeds the service rate on any hardware."""
    cluster, deployment = experiment.cluster, experiment.deployment
    with ExitStack() as stack:
        with experiment.record_outage("pause the root"):
            for node in deployment.get_nodes("root"):
                cluster.signal_node(node, signal.SIGSTOP)
            flood = stack.enter_context(
                run_flood(deployment, deployment.gateways[:1] * 32, "flood"))
            wait_until(lambda: flood.count_replies("overloaded"), "a claim is refused as overload")
            time.sleep(2)
            assert_bounded_memory(cluster)
            for node in deployment.get_nodes("root"):
                cluster.signal_node(node, signal.SIGCONT)
        wait_until(lambda: flood.count_replies("granted"), "grants resume during the flood")
    experiment.wait_for_progress("steady")
    experiment.verify_history()


def test_hot_keys(experiment):
    deployment = experiment.deployment
    with run_flood(deployment, deployment.gateways, "flood", hot_key_count=5) as flood:
        sell_out_beside_flood(experiment)
    assert flood.count_replies("granted") > 5
    experiment.verify_history()
    ledger = deployment.fetch_ledger("flood")
    assert sorted(row.key for row in ledger.rows) == [f"hot-{index}" for index in range(5)]
    assert ledger.gap_report == []


def test_clients_that_never_read(experiment):
    """They share the recorded sale, so its reads and gaps must account for them."""
    deployment = experiment.deployment
    with run_flood(deployment, deployment.gateways[:2], "steady", reads_replies=False) as flood:
        sell_out_beside_flood(experiment)
    assert all(counts["sent"] > 0 for counts in flood.fetch_client_counts())
    experiment.verify_history(CheckOptions(is_complete=False))


def test_thousands_of_idle_connections(experiment):
    gateway = experiment.deployment.gateways[0]

    def count_descriptors():
        return experiment.cluster.measure_resources(gateway)["descriptor_count"]

    with ExitStack() as stack:
        for index in range(4000):
            port = gateway.http_port if index % 2 else gateway.resp_port
            connection = stack.enter_context(socket.create_connection((gateway.host, port)))
            if index % 4 < 2:
                connection.sendall(b"GET /v1/sa" if index % 2 else b"*3\r\n$10\r\nSALE")
        wait_until(lambda: count_descriptors() > 3000, "the gateway has accepted the connections")
        sell_out_beside_flood(experiment)
    wait_until(lambda: count_descriptors() < 500, "the gateway has closed the connections")
    experiment.verify_history()


@pytest.mark.parametrize("name, target", [
    ("restart", "combiner"), ("restart", "root_leader"), ("empty_disk", "shard_leader"),
    ("empty_disk", "shard_follower")])
def test_failover_and_catch_up_at_saturation(experiment, name, target):
    """The message bound must hold while every link is busy and a replica copies the ledger."""
    cluster, deployment = experiment.cluster, experiment.deployment
    with run_flood(deployment, deployment.gateways[:2], "flood") as flood:
        sales = prepare_sell_outs(experiment)
        wait_until(lambda: flood.count_replies("granted") > 1_000_000, "the ledger is large", 120)
        cluster.record_message_peaks()
        fault = FAULTS[name][0](cluster, cluster.find_target(target), experiment.generator)
        start_sell_outs(experiment, sales)
        interval = experiment.inject_fault(name, fault)
        cluster.wait_until_ready()
        interval.end = get_time()
        experiment.wait_for_progress("steady")
    experiment.verify_history()


@pytest.mark.parametrize("target", ["combiner", "shard_leader", "root_leader"])
def test_sell_out_at_saturation(experiment, target):
    cluster, deployment = experiment.cluster, experiment.deployment
    experiment.create_sale("shared", 300_000, READ_TRAFFIC)
    fault = FAULTS["kill"][0](cluster, cluster.find_target(target), experiment.generator)
    with run_flood(deployment, deployment.gateways, "shared") as flood:
        wait_until(lambda: flood.count_replies("granted") > 200_000, "the sale nears its capacity")
        experiment.inject_fault("kill", fault)
        experiment.wait_for_alarms("shared")
    experiment.verify_history(CheckOptions(is_complete=False))


@pytest.mark.parametrize("seed_index", range(2))
def test_random_faults_during_snapshots(experiment, seed_index):
    """Long keys grow the shards' logs enough for compaction and snapshot transfer."""
    deployment = experiment.deployment
    for round_index in range(3):
        sale = f"bulk-{round_index}"
        deployment.create_sale(sale, 1_000_000)
        sales = prepare_sell_outs(experiment, f"round-{round_index}")
        with run_flood(deployment, deployment.gateways[2:], sale, key_length=255) as flood:
            wait_until(lambda: flood.count_replies("granted") > 700_000, "the log is large", 120)
        deployment.call_api("POST", f"/v1/sales/{sale}/close")
        deployment.call_api("DELETE", f"/v1/sales/{sale}")
        run_random_faults(experiment, sales)
    experiment.wait_for_progress("steady")
    experiment.verify_history()
    assert list((experiment.cluster.directory / "data").glob("shard-*/*snapshot*"))
