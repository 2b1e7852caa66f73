"""One sale's operations and ledger, with the indexes that the checks share."""

import math
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from datetime import datetime
from itertools import accumulate
from operator import add
from typing import NamedTuple

from ..history import (LIBRARY_PROTOCOLS, UNREAD_OUTCOMES, FaultInterval, Ledger, LedgerRow,
                       Operation)

Findings = Iterator[tuple[str, str]]  # A rule's name and the evidence against it.


class Violation(NamedTuple):
    sale: str
    rule: str
    evidence: str


@dataclass(frozen=True)
class CheckOptions:
    is_complete: bool = True  # The history holds every claim that any client sent to its sales.
    has_all_faults: bool = True  # The history lists every gateway failure.
    allows_memory_full: bool = False  # A replica may have reached its memory budget.
    clock_error: float = 0.0  # Largest error of any recorder's or server's clock, in seconds.
    delivery_delay: float = 0.01  # Longest time from a gateway's write to the client's socket.
    alarm_bound: float = 2.0
    reply_bound: float = 2.0  # From when the gateway reads the request.
    max_gateway_delay: float = 1.0  # The most that a busy or descheduled gateway may add to that.
    has_gateway_delays: bool = True  # Otherwise every operation may have had max_gateway_delay.


class Timeline:
    """Folds (time, value) events, and returns the fold over all events before a time."""

    def __init__(self, events: Iterable[tuple[float, int]],
                 combine: Callable[[int, int], int] = add) -> None:
        ordered = sorted(events)
        self._times = [time for time, _ in ordered]
        self._totals = list(accumulate((value for _, value in ordered), combine, initial=0))

    def get_value_before(self, time: float) -> int:
        return self._totals[bisect_left(self._times, time)]


def parse_timestamp(text: str) -> float:
    return datetime.fromisoformat(text).timestamp()


def _may_have_unread_seats(claim: Operation) -> bool:
    """A library returns the reply to one copy of a claim, and discards those to the others."""
    return claim.outcome in UNREAD_OUTCOMES or (
        claim.protocol in LIBRARY_PROTOCOLS and claim.outcome in ("voided", "unavailable"))


class SaleHistory:
    def __init__(self, operations: list[Operation], ledger: Ledger, faults: list[FaultInterval],
                 options: CheckOptions) -> None:
        self.operations = operations
        self.ledger = ledger
        self.faults = faults
        self.options = options
        self.name: str = ledger.summary["sale"]
        self.capacity: int = ledger.summary["capacity"]
        self.is_sold_out = len(ledger.rows) >= self.capacity
        self.claims_by_key: dict[str, list[Operation]] = defaultdict(list)
        for claim in self.select_operations("claim"):
            self.claims_by_key[claim.key].append(claim)
        self.voids_by_key: dict[str, list[Operation]] = {}
        for void in self.select_operations("void"):
            if void.outcome != "confirmed":
                self.voids_by_key.setdefault(void.key, []).append(void)
        self.first_start = {key: min(claim.start for claim in claims)
                            for key, claims in self.claims_by_key.items()}
        self.rows_by_key: dict[str, list[LedgerRow]] = {}
        for row in ledger.rows:
            self.rows_by_key.setdefault(row.key, []).append(row)
        # The earliest reply that delivered each key's seats.
        self.first_grant: dict[str, Operation] = {}
        for grant in sorted(self.select_operations("claim", "ok"), key=lambda claim: claim.end):
            self.first_grant.setdefault(grant.key, grant)
        # The earliest time at which a gateway can have written each key's seats.
        self.possible_delivery_time: dict[str, float] = {}
        for key, claims in self.claims_by_key.items():
            times = [claim.start for claim in claims if _may_have_unread_seats(claim)]
            times += [max(claim.start, claim.earliest_end - options.delivery_delay)
                      for claim in claims if claim.outcome == "ok"]
            if times:
                self.possible_delivery_time[key] = min(times)
        # The highest seat that any reply had shown to be granted.
        self.observed_granted = Timeline(
            ((operation.end, self.get_implied_granted(operation)) for operation in operations), max)

    def select_operations(self, kind: str, outcome: str | None = None) -> list[Operation]:
        return [operation for operation in self.operations
                if operation.kind == kind and outcome in (None, operation.outcome)]

    def get_implied_granted(self, operation: Operation) -> int:
        """Returns the lower bound on granted seats that the reply of `operation` implies."""
        if operation.outcome == "sold_out":
            return self.capacity
        if operation.outcome != "ok":
            return 0
        if operation.kind in ("claim", "lookup"):
            return int(operation.reply["seat"] + operation.reply["quantity"] - 1)
        if operation.kind in ("page", "export"):
            return max((int(row["seat"]) for row in operation.reply["seats"]), default=0)
        if operation.kind == "subscribe":
            return self.capacity
        return int(operation.reply["granted"]) if operation.kind in ("read", "close") else 0

    def get_first_end(self, kind: str, outcome: str) -> float:
        return min((operation.end for operation in self.select_operations(kind, outcome)),
                   default=math.inf)

    def has_gateway_failed(self, gateway: str, start: float, end: float) -> bool:
        """An empty `gateway` stands for any, because a library chooses its own."""
        return any((gateway in fault.failed_gateways if gateway else bool(fault.failed_gateways))
                   and fault.start <= end and start <= fault.end for fault in self.faults)
