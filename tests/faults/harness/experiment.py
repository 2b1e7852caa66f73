"""A cluster, its recording clients and the final verification of their history."""

import random
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

from blackbox.checks import CheckOptions, check_history, format_violations
from blackbox.deployment import MESSAGE_BOUND_PER_SECOND
from blackbox.history import FaultInterval, History, Operation, get_time
from blackbox.workload import Traffic, Workload

from .cluster import PROGRESS_TIMEOUT_SECONDS, Cluster, Shape, run_cluster, wait_until
from .delay_monitor import DelayMonitor
from .faults import Fault

MIXED_TRAFFIC = Traffic(claim_rate=400, replay_rate=60, read_rate=60, lookup_rate=30, void_rate=5,
                        reuse_rate=10, page_rate=10, max_quantity=3, leave_fraction=0.03)
# No client leaves, so the checker knows the acknowledged count exactly.
READ_TRAFFIC = Traffic(claim_rate=100, read_rate=100)
UNLIMITED_CAPACITY = 10_000_000
# Longer than the 500 ms after which a seat without a receipt is unconfirmed.
RECEIPT_WAIT_SECONDS = 0.8


class ViolationError(AssertionError):
    """The history violates a promise. The cluster is still running and ready."""


class Experiment:
    def __init__(self, cluster: Cluster, seed: int) -> None:
        self.cluster = cluster
        self.deployment = cluster.deployment
        self.gateway_ids = [gateway.id for gateway in self.deployment.gateways]
        self.generator = random.Random(seed)
        self.workload = Workload(self.deployment, seed)
        self.history = self.workload.history
        self.delay_monitor = DelayMonitor(cluster)
        self.capacities: dict[str, int] = {}

    def create_sale(self, sale: str, capacity: int = UNLIMITED_CAPACITY,
                    traffic: Traffic = Traffic(), sold_count: int = 0) -> None:
        """Subscribes to the alarm, starts `traffic` and starts `sold_count` claims at once."""
        self.deployment.create_sale(sale, capacity, max(traffic.max_quantity, 1))
        self.capacities[sale] = capacity
        self.workload.subscribe_to_alarm(sale)
        self.workload.schedule_claims([(sale, get_time())] * sold_count)
        self.workload.start_traffic(sale, traffic)

    def inject_fault(self, name: str, fault: Fault) -> FaultInterval:
        gateways = [fault.node.id] if fault.node.role == "gateway" else []
        interval = self.record_fault(
            f"{name} {fault.node.id}", failed=gateways if fault.stops_process else [],
            unreachable=gateways)
        fault.inject_fault()
        return interval

    def repair_fault(self, fault: Fault, interval: FaultInterval) -> None:
        fault.repair_fault()
        interval.end = get_time()

    def record_fault(self, name: str, failed: list[str] | None = None,
                     unreachable: list[str] | None = None) -> FaultInterval:
        interval = FaultInterval(name, get_time(), failed_gateways=failed or [],
                                 unreachable_gateways=unreachable or [])
        self.history.faults.append(interval)
        return interval

    @contextmanager
    def record_outage(self, name: str, failed: list[str] | None = None) -> Iterator[FaultInterval]:
        """Covers a block in which a group may lack a quorum, and the recovery that follows it."""
        interval = self.record_fault(name, failed, self.gateway_ids)
        yield interval
        self.cluster.wait_until_ready(list(self.cluster.processes))
        interval.end = get_time()

    def select_operations(self, kind: str, sale: str, outcome: str | None = None,
                          start: float = 0.0) -> list[Operation]:
        return [operation for operation in list(self.history.operations)
                if operation.kind == kind and operation.sale == sale
                and outcome in (None, operation.outcome) and operation.start >= start]

    def wait_for_clients(self) -> None:
        count = self.workload.wait_for_clients(PROGRESS_TIMEOUT_SECONDS)
        self.cluster.assert_nodes_running()
        assert count == 0, (f"{count} clients have no final outcome after "
                            f"{PROGRESS_TIMEOUT_SECONDS} s: {self.history.operations[-1]}")

    def wait_for_progress(self, sale: str, gateway_ids: list[str] | None = None) -> None:
        """Waits for a read, which involves every shard, and a grant at each gateway."""
        for gateway in gateway_ids or self.gateway_ids:
            for kind in ("read", "claim"):
                key = f"progress-{self.generator.getrandbits(64):x}" if kind == "claim" else ""
                wait_until(lambda: self.workload.execute_operation(
                    Operation(kind, sale, gateway, key=key)).outcome == "ok",
                    f"{gateway} answers a {kind} of sale {sale}")

    def wait_for_alarms(self, sale: str) -> None:
        wait_until(lambda: {alarm.gateway for alarm in self.select_operations(
            "subscribe", sale, "ok")} == set(self.gateway_ids),
            f"every gateway has raised the alarm of sale {sale}")

    def verify_history(self, options: CheckOptions = CheckOptions()) -> History:
        """Ends the traffic, then asserts progress, every promise and the message bound."""
        self.workload.stop_traffic()
        self.wait_for_clients()
        self.cluster.wait_until_ready(list(self.cluster.processes))
        time.sleep(RECEIPT_WAIT_SECONDS)
        for sale in self.capacities:
            ledger = self.history.ledgers[sale] = self.deployment.fetch_ledger(sale)
            assert ledger.summary["capacity"] in (self.capacities[sale], *(
                edit.quantity for edit in self.select_operations("edit", sale)
                if edit.outcome != "invalid_state"))
            if ledger.summary["remaining"] == 0:
                self.wait_for_alarms(sale)
        self.workload.close_connections()
        self.cluster.assert_nodes_running()
        self.cluster.record_message_peaks()
        self.delay_monitor.assign_delays(self.history.operations)
        violations = check_history(self.history, options)
        if violations:
            raise ViolationError(format_violations(violations))
        peaks = self.cluster.message_peaks
        assert 0 < max(peaks.values()) <= MESSAGE_BOUND_PER_SECOND, f"peak messages/s: {peaks}"
        return self.history


@contextmanager
def record_experiment(cluster: Cluster, seed: int) -> Iterator[Experiment]:
    """On exit, writes history.jsonl beside the nodes' logs."""
    experiment = Experiment(cluster, seed)
    try:
        yield experiment
    finally:
        experiment.workload.close_connections()
        experiment.delay_monitor.stop_thread()
        experiment.history.write_file(cluster.directory / "history.jsonl")


@contextmanager
def run_experiment(directory: Path, seed: int = 0, shape: Shape = Shape(),
                   prepare: Callable[[Cluster], None] | None = None) -> Iterator[Experiment]:
    with run_cluster(directory, shape, prepare) as cluster:
        with record_experiment(cluster, seed) as experiment:
            yield experiment
