"""Failures of the file system under a running replica."""

import os
import shutil
import time

import pytest

from blackbox.measurements import get_claim_latencies
from harness.cluster import wait_until
from harness.disks import Volume
from harness.experiment import MIXED_TRAFFIC, UNLIMITED_CAPACITY, run_experiment
from harness.faults import REPLICA_TARGETS
from harness.flood import run_flood
from harness.scenarios import FAULT_SECONDS, prepare_sell_outs, start_sell_outs

VOLUME_BYTES = 1 << 30


@pytest.fixture
def volumes():
    return {}


@pytest.fixture
def experiment(cluster_directory, seed, volumes):
    """Gives each replica its own file system, and starts a sale."""
    if not (os.path.exists("/dev/loop-control") and shutil.which("mkfs.ext4")):
        pytest.skip("file system faults need /dev/loop-control and mkfs.ext4")

    def mount_volumes(cluster):
        for node in cluster.nodes:
            if node.role in ("root", "shard"):
                volumes[node] = Volume(cluster.get_data_directory(node), VOLUME_BYTES)
                cluster.exit_stack.callback(volumes[node].unmount_image)

    with run_experiment(cluster_directory, seed, prepare=mount_volumes) as running_experiment:
        running_experiment.create_sale("steady", traffic=MIXED_TRAFFIC)
        running_experiment.wait_for_progress("steady")
        yield running_experiment


def remount_and_start(cluster, volumes, nodes):
    for node in nodes:
        volumes[node].unmount_image()
        volumes[node].mount_image()
        cluster.start_node(node)


def assert_clean_stop(cluster, node, expected_message):
    assert cluster.wait_for_exit(node) > 0, "expected an exit with an error code, not a signal"
    assert expected_message in cluster.get_log_path(node).read_text()


def test_power_loss_of_every_node(experiment, volumes):
    cluster = experiment.cluster
    for round_index in range(3):
        sales = prepare_sell_outs(experiment, f"round-{round_index}")
        start_sell_outs(experiment, sales)
        with experiment.record_outage("power loss", experiment.gateway_ids):
            cluster.kill_nodes(cluster.nodes)
            for volume in volumes.values():
                volume.cut_power()
            remount_and_start(cluster, volumes, volumes)
            for node in cluster.nodes:
                if node not in volumes:
                    cluster.start_node(node)
        experiment.wait_for_progress("steady")
    experiment.verify_history()


@pytest.mark.parametrize("target", REPLICA_TARGETS)
def test_failed_sync_stops_the_replica(experiment, volumes, target):
    cluster = experiment.cluster
    sales = prepare_sell_outs(experiment)
    node = cluster.find_target(target)
    start_sell_outs(experiment, sales)
    volumes[node].cut_power()
    assert_clean_stop(cluster, node, "Input/output error")
    experiment.wait_for_progress("steady")
    remount_and_start(cluster, volumes, [node])
    experiment.verify_history()


@pytest.mark.parametrize("target", REPLICA_TARGETS)
def test_stalled_disk_does_not_stall_the_group(experiment, volumes, target):
    sales = prepare_sell_outs(experiment)
    node = experiment.cluster.find_target(target)
    start_sell_outs(experiment, sales)
    interval = experiment.record_fault(f"stall the disk of {node.id}")
    assert volumes[node].freeze_writes(FAULT_SECONDS).wait() == 0
    history = experiment.verify_history()
    latencies = get_claim_latencies(history, interval.start, interval.start + 0.5)
    assert max(entry.first_attempt.scheduled + entry.seconds
               for entry in latencies) < interval.start + FAULT_SECONDS


@pytest.mark.parametrize("target", ["shard_leader", "shard_follower"])
def test_full_disk_stops_the_replica(experiment, volumes, target):
    cluster, deployment = experiment.cluster, experiment.deployment
    deployment.create_sale("flood", UNLIMITED_CAPACITY)
    node = cluster.find_target(target)
    volumes[node].fill_free_space()
    # Log segments are preallocated, so the error appears only once they are full.
    with run_flood(deployment, deployment.gateways[:1], "flood", key_length=255):
        wait_until(lambda: cluster.processes[node].poll() is not None, f"{node.id} stops", 120)
    assert_clean_stop(cluster, node, "No space left on device")
    experiment.wait_for_progress("steady")
    volumes[node].release_free_space()
    cluster.start_node(node)
    cluster.wait_until_ready()
    time.sleep(0.5)
    experiment.verify_history()
