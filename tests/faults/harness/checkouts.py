"""A sale with holds whose clients are recorded, beside the sales of an experiment."""

import json
import time
from collections.abc import Iterator
from contextlib import contextmanager

from blackbox.checkout import CheckoutWorkload
from blackbox.checks import CheckOptions, format_violations
from blackbox.history import Operation
from blackbox.hold_checks import HoldLedger, check_hold_history, fetch_hold_ledger
from blackbox.workload import Traffic

from .cluster import PROGRESS_TIMEOUT_SECONDS, wait_until
from .experiment import RECEIPT_WAIT_SECONDS, Experiment, ViolationError
from .libraries import use_every_client

HOLD_SECONDS = 1
_SETTINGS = {"capacity": 600, "first_seat": 7001, "max_quantity": 3, "hold_seconds": HOLD_SECONDS,
             "waitlist_capacity": 100_000}
_TRAFFIC = Traffic(claim_rate=100, replay_rate=40, lookup_rate=100, read_rate=30, page_rate=5,
                   void_rate=3, edit_rate=5, batch_rate=5, max_batch_size=30, max_quantity=3,
                   leave_fraction=0.03)


class Checkout:
    def __init__(self, experiment: Experiment, sale: str) -> None:
        self.sale = sale
        self._experiment = experiment
        self.workload = CheckoutWorkload(experiment.deployment,
                                         experiment.generator.getrandbits(32), HOLD_SECONDS)
        self.history = self.workload.history
        self.history.faults = experiment.history.faults

    def start_traffic(self) -> None:
        self._experiment.deployment.call_api("PUT", f"/v1/sales/{self.sale}", _SETTINGS)
        use_every_client(self.workload)
        self.workload.subscribe_to_alarm(self.sale)
        self.workload.subscribe_to_events(self.sale)
        self.workload.start_traffic(self.sale, _TRAFFIC)

    def execute_request(self, kind: str) -> Operation:
        """Retries a read, pause or resume until it succeeds."""
        def execute_once() -> Operation | None:
            gateway = self._experiment.generator.choice(self._experiment.gateway_ids)
            operation = self.workload.execute_operation(Operation(kind, self.sale, gateway))
            return operation if operation.outcome == "ok" else None
        return wait_until(execute_once, f"a {kind} of sale {self.sale} succeeds")

    def verify_history(self, options: CheckOptions = CheckOptions()) -> HoldLedger:
        """Lets every hold and offer end, and then asserts every promise."""
        wait_until(lambda: self.execute_request("read").reply["through_position"],
                   f"sale {self.sale} has made an offer")
        self.workload.stop_traffic()
        self.workload.confirms_at_once = True

        def is_settled() -> bool:
            assert self.workload.wait_for_clients(PROGRESS_TIMEOUT_SECONDS) == 0
            reading = self.execute_request("read").reply
            return not (reading["held"] or reading["offered"]
                        or (reading["returned"] and reading["waiting"]))
        wait_until(is_settled, f"sale {self.sale} has no hold, offer or seat to offer", 60)
        time.sleep(RECEIPT_WAIT_SECONDS)
        ledger = fetch_hold_ledger(self._experiment.deployment, self.sale)
        self.workload.close_connections()
        (self._experiment.cluster.directory / f"{self.sale}.json").write_text(json.dumps(ledger))
        self._experiment.delay_monitor.assign_delays(self.history.operations)
        if violations := check_hold_history(self.history, ledger, options):
            raise ViolationError(format_violations(violations))
        return ledger


@contextmanager
def record_checkout(experiment: Experiment, sale: str = "checkout") -> Iterator[Checkout]:
    """On exit, writes the sale's history beside the nodes' logs."""
    checkout = Checkout(experiment, sale)
    try:
        checkout.start_traffic()
        yield checkout
    finally:
        checkout.workload.close_connections()
        checkout.history.write_file(experiment.cluster.directory / f"{sale}.jsonl")
