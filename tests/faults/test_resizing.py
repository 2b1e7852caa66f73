"""The runbook's procedures for growing and shrinking, with its own commands, under checked load."""

import shutil
import signal
import time
from collections import Counter
from pathlib import Path

from blackbox.history import Operation, get_time
from blackbox.workload import Traffic
from harness.cluster import Shape, wait_until
from harness.experiment import RECEIPT_WAIT_SECONDS, UNLIMITED_CAPACITY, Experiment, run_experiment
from harness.runbook import Procedure, list_printed_nodes, run_tallytree

# No client leaves, so every request must get a definite answer.
TRAFFIC = Traffic(claim_rate=150, replay_rate=30, read_rate=20, lookup_rate=20, page_rate=2)


def get_shard_count(experiment: Experiment, sale: str) -> int:
    fields = run_tallytree(experiment.cluster, f"sale show {sale}").stdout.split()
    return int(fields[fields.index("shard_count") + 1])


def record_command(experiment: Experiment, kind: str, sale: str, arguments: str) -> None:
    """The checker takes a scheduled sale for a paused one, so `kind` is pause or resume."""
    start = get_time()
    run_tallytree(experiment.cluster, arguments)
    experiment.history.operations.append(
        Operation(kind, sale, start=start, end=get_time(), outcome="ok"))


def distribute_plan(experiment: Experiment) -> None:
    for node in experiment.cluster.processes:
        experiment.cluster.signal_node(node, signal.SIGHUP)


def add_nodes(experiment: Experiment) -> None:
    cluster = experiment.cluster
    procedure = Procedure(cluster, "Adding gateways, combiners and shards", step_count=4)
    output = procedure.run_step(1).stdout
    assert "Restart" not in output
    distribute_plan(experiment)
    for node in list_printed_nodes(cluster.reload_nodes(), output, "Start:"):
        cluster.start_node(node)
    assert "use 3 shards" in procedure.run_step(3).stdout
    procedure.wait_for_step(4)


def retire_combiners(experiment: Experiment) -> None:
    cluster = experiment.cluster
    procedure = Procedure(cluster, "Retiring combiners", step_count=5)
    assert "`plan --remove` with: combiner-0 combiner-1\n" in procedure.run_step(1).stdout
    assert "has other parents" in run_tallytree(cluster, "status", check=False).stdout
    distribute_plan(experiment)
    procedure.wait_for_step(2)
    for node in list_printed_nodes(cluster.nodes, procedure.run_step(3).stdout, "Stop:"):
        cluster.signal_node(node, signal.SIGTERM)
        assert cluster.wait_for_exit(node) == 0
    cluster.reload_nodes()
    distribute_plan(experiment)
    procedure.wait_for_step(5)


def retire_shards(experiment: Experiment, large_sale: str) -> None:
    cluster = experiment.cluster
    procedure = Procedure(cluster, "Retiring shards", step_count=5)
    config_text = cluster.deployment.config_path.read_text()
    assert "first run `tallytree shards --count 1`" in procedure.run_step(3, check=False).stderr
    assert f"sale {large_sale} keeps" in procedure.run_step(1).stdout
    assert f"it is used by sale {large_sale};" in procedure.run_step(3, check=False).stderr
    assert cluster.deployment.config_path.read_text() == config_text

    experiment.workload.stop_traffic()
    experiment.wait_for_clients()
    experiment.workload.start_traffic("steady", TRAFFIC)
    time.sleep(RECEIPT_WAIT_SECONDS)
    experiment.history.ledgers[large_sale] = experiment.deployment.fetch_ledger(large_sale)
    del experiment.capacities[large_sale]
    for command in ("close", "export", "delete"):
        run_tallytree(cluster, f"sale {command} {large_sale}")

    replicas = list_printed_nodes(cluster.nodes, procedure.run_step(3).stdout, "stop and erase:")
    assert {node.shard for node in replicas} == {1, 2}
    cluster.reload_nodes()
    distribute_plan(experiment)
    procedure.wait_for_step(4)
    for node in replicas:
        cluster.signal_node(node, signal.SIGTERM)
        assert cluster.wait_for_exit(node) == 0
        shutil.rmtree(cluster.get_data_directory(node))


def count_failures(experiment: Experiment) -> Counter[tuple[str, str]]:
    return Counter((operation.kind, operation.outcome)
                   for operation in experiment.history.operations
                   if operation.kind != "subscribe"
                   and operation.outcome not in ("ok", "not_open", "no_seat"))


def test_cluster_grows_and_shrinks_without_a_restart_or_a_failed_request(cluster_directory: Path,
                                                                         seed: int) -> None:
    shape = Shape(gateway_count=4, combiner_counts=(0,), shard_count=1)
    with run_experiment(cluster_directory, seed, shape) as experiment:
        cluster = experiment.cluster
        processes = dict(cluster.processes)
        experiment.create_sale("steady", traffic=TRAFFIC)
        for sale in ("large", "next"):
            record_command(experiment, "pause", sale, f"sale create {sale} --capacity "
                           f"{UNLIMITED_CAPACITY} --opens-at 2099-01-01T00:00:00Z")
            experiment.capacities[sale] = UNLIMITED_CAPACITY
        experiment.workload.start_traffic("large", TRAFFIC)

        add_nodes(experiment)
        assert [get_shard_count(experiment, sale) for sale in experiment.capacities] == [1, 3, 3]
        record_command(experiment, "resume", "large", "sale open large")
        experiment.wait_for_progress("large")
        retire_combiners(experiment)
        retire_shards(experiment, "large")
        assert get_shard_count(experiment, "next") == 1

        experiment.workload.start_traffic("next", TRAFFIC)
        add_nodes(experiment)
        record_command(experiment, "resume", "next", "sale open next")
        experiment.wait_for_progress("next")
        wait_until(lambda: all(cluster.deployment.fetch_status(node)["stored_key_count"] > 0
                               for node in cluster.nodes if node.role == "shard"),
                   "each shard that was added again stores keys")
        experiment.verify_history()
        assert not count_failures(experiment)
        assert processes.items() <= cluster.processes.items()
