"""Single requests, batches and both client libraries on the same sales, while nodes fail."""

import signal
import time
from dataclasses import replace

import pytest

from blackbox.history import Operation, get_time
from blackbox.workload import Traffic
from harness.checkouts import HOLD_SECONDS, record_checkout
from harness.cluster import Shape, wait_until
from harness.experiment import MIXED_TRAFFIC, run_experiment
from harness.libraries import use_every_client
from harness.scenarios import prepare_sell_outs, run_random_faults

ROUND_COUNT = 3
SHAPES = {"tree": Shape(), "no_combiners": Shape(combiner_counts=(0,))}
BATCH_TRAFFIC = replace(MIXED_TRAFFIC, claim_rate=150, batch_rate=5, client_void_rate=20,
                        leave_fraction=0.1)
pytestmark = pytest.mark.usefixtures("library_drivers")


def assert_every_transport_succeeded(history):
    assert {(operation.protocol, operation.batch_size > 1) for operation in history.operations
            if operation.kind == "claim" and operation.outcome in ("ok", "waitlisted")} == {
        ("http", False), ("http", True), ("resp", False), ("resp", True), ("go", False),
        ("typescript", False)}


@pytest.mark.parametrize("shape_name", SHAPES)
def test_sales_without_holds(cluster_directory, seed, shape_name):
    with run_experiment(cluster_directory, seed, SHAPES[shape_name]) as experiment:
        use_every_client(experiment.workload)
        experiment.create_sale("steady", traffic=BATCH_TRAFFIC)
        for index in range(ROUND_COUNT):
            sales = prepare_sell_outs(experiment, f"round-{index}")
            # The last seat falls within a batch.
            experiment.create_sale(f"batched-{index}", 150, Traffic(
                batch_rate=10, max_batch_size=50, read_rate=10, max_quantity=3, leave_fraction=0.1))
            run_random_faults(experiment, sales)
        experiment.wait_for_progress("steady")
        assert_every_transport_succeeded(experiment.verify_history())


def test_batches_while_one_shard_is_down(experiment):
    cluster = experiment.cluster
    use_every_client(experiment.workload)
    experiment.create_sale("sale", traffic=replace(BATCH_TRAFFIC, max_batch_size=100))
    experiment.wait_for_progress("sale")
    replicas = cluster.deployment.get_nodes("shard", 0)
    with experiment.record_outage("kill shard 0"):
        cluster.kill_nodes(replicas)
        start = get_time()
        wait_until(lambda: any(claim.batch_size >= 20 for claim in experiment.select_operations(
            "claim", "sale", "ok", start + 1.5)), "a batch gets seats from the other shard")
        for node in replicas:
            cluster.start_node(node)
    experiment.verify_history()


@pytest.mark.parametrize("shape_name", SHAPES)
def test_sale_with_holds(cluster_directory, seed, shape_name):
    with (run_experiment(cluster_directory, seed, SHAPES[shape_name]) as experiment,
          record_checkout(experiment) as checkout):
        for _ in range(ROUND_COUNT):
            time.sleep(HOLD_SECONDS)
            run_random_faults(experiment, [])
        ledger = checkout.verify_history()
        assert min(ledger.summary[name] for name in ("released", "expired", "voided")) > 0
        assert_every_transport_succeeded(checkout.history)


@pytest.mark.parametrize("role", ["root", "shard", "gateway"])
def test_pause_and_outage_defer_expiry(experiment, role):
    cluster = experiment.cluster
    with record_checkout(experiment) as checkout:
        wait_until(lambda: checkout.execute_request("read").reply["offered"], "a seat is offered")
        checkout.execute_request("pause")
        time.sleep(1.5 * HOLD_SECONDS)
        checkout.execute_request("resume")
        time.sleep(0.5 * HOLD_SECONDS)
        nodes = cluster.deployment.get_nodes(role)
        with experiment.record_outage(f"kill every {role}", [node.id for node in nodes]):
            cluster.kill_nodes(nodes)
            outage = experiment.record_fault("no service")
            outage.isolated_gateways = experiment.gateway_ids
            time.sleep(2 * HOLD_SECONDS)
            outage.end = get_time()
            for node in nodes:
                cluster.start_node(node)
        checkout.verify_history()


@pytest.mark.parametrize("protocol", ["go", "typescript"])
def test_library_not_open_takes_no_seat(experiment, protocol):
    """The library's first attempt waits in a paused gateway until the sale has resumed."""
    workload, gateways = experiment.workload, experiment.deployment.gateways[:3]
    use_every_client(workload)
    experiment.create_sale("sale")

    def send_claims(prefix):
        for index in range(20):
            claim = Operation("claim", "sale", "", protocol, f"{prefix}-{index}")
            workload.send_operations([claim])
            time.sleep(0.002)
        experiment.wait_for_clients()

    send_claims("early")
    assert workload.execute_operation(Operation("pause", "sale", "gateway-3")).outcome == "ok"
    with experiment.record_outage("pause gateways", [node.id for node in gateways]):
        for node in gateways:
            experiment.cluster.signal_node(node, signal.SIGSTOP)
        send_claims("late")
        assert workload.execute_operation(Operation("resume", "sale", "gateway-3")).outcome == "ok"
        for node in gateways:
            experiment.cluster.signal_node(node, signal.SIGCONT)
    experiment.verify_history()
