"""Seeded mixes of overlapping faults."""

import re
import signal
import time
from dataclasses import replace

import pytest

from blackbox.history import Operation, get_time
from blackbox.workload import Traffic
from harness.cluster import Shape, wait_until
from harness.experiment import MIXED_TRAFFIC, READ_TRAFFIC, run_experiment
from harness.scenarios import prepare_sell_outs, run_random_faults, start_sell_outs

ROUND_COUNT = 4
SHAPES = {"tree": Shape(), "no_combiners": Shape(combiner_counts=(0,)),
          "pyramid": Shape(routing="pyramid"),
          "five_replicas": Shape(root_replica_count=5, shard_replica_count=5),
          "two_levels": Shape(combiner_counts=(3, 2), shard_count=3)}


def start_sales(experiment):
    experiment.create_sale("steady", traffic=MIXED_TRAFFIC)
    experiment.create_sale("controlled", traffic=replace(MIXED_TRAFFIC, claim_rate=100,
                                                         pause_rate=2, void_rate=20))
    experiment.create_sale("counted", traffic=READ_TRAFFIC)
    experiment.create_sale("held", 50, Traffic(replay_rate=30, read_rate=20), sold_count=49)


def finish_sales(experiment):
    wait_until(lambda: experiment.workload.execute_operation(
        Operation("close", "controlled", experiment.gateway_ids[0])).outcome == "ok",
        "the sale is closed")
    experiment.wait_for_progress("steady")
    ledgers = experiment.verify_history().ledgers
    assert ledgers["held"].summary["remaining"] == 1
    assert ledgers["controlled"].summary["state"] == "closed"


@pytest.mark.parametrize("seed_index", range(3))
@pytest.mark.parametrize("shape_name", SHAPES)
def test_faults_within_quorum(cluster_directory, seed, shape_name, seed_index):
    with run_experiment(cluster_directory, seed, SHAPES[shape_name]) as experiment:
        start_sales(experiment)
        for round_index in range(ROUND_COUNT):
            run_random_faults(experiment, prepare_sell_outs(experiment, f"round-{round_index}"))
        finish_sales(experiment)


@pytest.mark.parametrize("seed_index", range(4))
def test_faults_beyond_quorum(experiment, seed_index):
    """Kills, pauses and partitions arbitrary sets of nodes. Disks stay intact."""
    cluster, generator = experiment.cluster, experiment.generator
    start_sales(experiment)
    for round_index in range(ROUND_COUNT):
        sales = prepare_sell_outs(experiment, f"round-{round_index}")
        nodes = generator.sample(cluster.nodes, generator.randint(4, 10))
        killed, paused = nodes[::2], nodes[1::2]
        routes = [(source.host, destination.host) for source in cluster.nodes
                  for destination in cluster.nodes if generator.random() < 0.15]
        cluster.record_message_peaks()
        start_sell_outs(experiment, sales)
        with experiment.record_outage("random outage", [node.id for node in nodes]):
            table = cluster.firewall.drop_packets(routes)
            for node in paused:
                cluster.signal_node(node, signal.SIGSTOP)
            cluster.kill_nodes(killed)
            for node in generator.sample(nodes, len(nodes)):
                time.sleep(generator.uniform(0, 0.3))
                if node in killed:
                    cluster.start_node(node)
                else:
                    cluster.signal_node(node, signal.SIGCONT)
            cluster.firewall.delete_table(table)
        experiment.wait_for_progress("steady")
    finish_sales(experiment)


@pytest.mark.parametrize("seed_index", range(2))
def test_edits_race_with_the_last_seat_and_winners_pass_the_filters(experiment, seed_index):
    """New keys continue after each sell-out, so the faults also meet the filters' transfers."""
    sales = []
    for round_index in range(ROUND_COUNT):
        for index in range(3):
            sales.append(f"edited-{round_index}-{index}")
            experiment.create_sale(sales[-1], 20, Traffic(
                claim_rate=30, replay_rate=15, read_rate=15, void_rate=2, edit_rate=5,
                max_quantity=3))
        run_random_faults(experiment, prepare_sell_outs(experiment, f"round-{round_index}"))
    wait_until(lambda: all(
        experiment.deployment.call_api("GET", f"/v1/sales/{sale}")["remaining"] == 0
        for sale in sales[:3]), "the first sales are sold out")
    wait_until(lambda: all(
        re.search(r"(?m)^tallytree_filtered_claims_total\S* [1-9]",
                  experiment.deployment.send_request(gateway, "GET", "/metrics")[1])
        for gateway in experiment.deployment.gateways), "every gateway has used a filter")
    for sale in sales:
        experiment.workload.replay_claims(sale)
    ledgers = experiment.verify_history().ledgers
    assert any(ledgers[sale].summary["capacity"] > 20 for sale in sales)


def test_packet_loss_on_every_link(experiment):
    cluster = experiment.cluster
    start_sales(experiment)
    sales = prepare_sell_outs(experiment)
    table = cluster.firewall.drop_packets(
        [(source.host, destination.host) for source in cluster.nodes
         for destination in cluster.nodes], percent=2)
    start_sell_outs(experiment, sales)
    start = get_time()
    time.sleep(5)
    assert experiment.select_operations("claim", "steady", "ok", start + 2)
    cluster.firewall.delete_table(table)
    finish_sales(experiment)
