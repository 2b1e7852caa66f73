"""The recorded history: client operations, injected faults and final ledgers."""

import json
import time
from dataclasses import asdict, dataclass, field, fields, replace
from operator import itemgetter
from pathlib import Path
from typing import Any, NamedTuple

_CLOCK_OFFSET = max(time.time() - time.monotonic() for _ in range(20))

# The server may have executed a request that has one of these outcomes.
INDETERMINATE_OUTCOMES = frozenset({"unavailable", "overloaded", "memory_full", "lost", "timeout",
                                    "abandoned"})
# The server may have written a reply that the client did not read.
UNREAD_OUTCOMES = frozenset({"lost", "timeout", "abandoned"})
# A claim with one of these outcomes needs no retry.
FINAL_OUTCOMES = frozenset({"ok", "sold_out", "closed", "voided", "key_reused", "invalid_state",
                            "waitlisted", "released", "expired", "confirmed", "no_seat",
                            "hold_mismatch"})
# One operation with such a `protocol` is a library call, which includes the library's retries.
LIBRARY_PROTOCOLS = ("go", "typescript")


def get_time() -> float:
    """Returns Unix time in seconds, unaffected by clock steps after this module's import."""
    return time.monotonic() + _CLOCK_OFFSET


@dataclass(slots=True)
class Operation:
    """One request and its outcome. A retry is a separate operation with the same key.

    `kind` is claim, read, lookup, page, export, void, pause, resume, close, edit or subscribe, and
    with holds also confirm, release or event. Each key of a batch is a separate operation.
    An edit sets the capacity of an open sale to `quantity`. An export is a run of
    `tallytree sale export` or `sale gaps`, with a reply in the form of one last page.
    `outcome` is ok, an error code of the API, not_sent, one of UNREAD_OUTCOMES or malformed. For a
    subscription, ok means that the alarm arrived. The request was written between `start` and
    `latest_start`, and the reply reached the client's socket between `earliest_end` and `end`, so
    each check can use the bound that a descheduled client cannot invalidate.
    """

    kind: str
    sale: str
    gateway: str = ""
    protocol: str = "http"
    key: str = ""
    quantity: int = 1
    scheduled: float = 0.0
    start: float = 0.0
    earliest_end: float = 0.0
    end: float = 0.0
    outcome: str = ""
    reply: dict[str, Any] = field(default_factory=dict)
    latest_start: float = 0.0
    disconnects: bool = False  # The client does not wait for the reply.
    connection_id: str = ""
    query: dict[str, int] = field(default_factory=dict)  # A page's after, limit and gaps (0 or 1).
    batch_size: int = 0  # The number of keys in the request, or 0 if it is not a batch.
    expires_at: str = ""  # The argument of a confirmation.
    is_client_void: bool = False  # Uses the client token instead of the admin token.
    gateway_delay: float = 0.0  # The seconds for which the gateway was busy or unable to run.

    def is_pipelined_before(self, other: "Operation") -> bool:
        return (self.connection_id != "" and self.connection_id == other.connection_id
                and self.start < other.start)


@dataclass(slots=True)
class FaultInterval:
    """An injected fault, and the gateways that it exempts from time bounds.

    `failed_gateways` were stopped or killed. `unreachable_gateways` ran but may have lacked a
    path to a quorum. `isolated_gateways` certainly had no path to the root's quorum.
    """

    name: str
    start: float
    end: float = float("inf")
    failed_gateways: list[str] = field(default_factory=list)
    unreachable_gateways: list[str] = field(default_factory=list)
    isolated_gateways: list[str] = field(default_factory=list)


class LedgerRow(NamedTuple):
    seat: int
    key: str
    granted_at: str
    delivery: str
    voided: bool


def parse_ledger_rows(documents: list[dict[str, Any]]) -> list[LedgerRow]:
    """Takes the `seats` of a page, and ignores the fields that only some rows have."""
    return list(map(LedgerRow._make, map(itemgetter(*LedgerRow._fields), documents)))


@dataclass(slots=True)
class Ledger:
    """A sale's exported seats, gap report and read reply, all fetched after traffic stopped."""

    summary: dict[str, Any]
    rows: list[LedgerRow]
    gap_report: list[int]


@dataclass(slots=True)
class History:
    operations: list[Operation] = field(default_factory=list)
    faults: list[FaultInterval] = field(default_factory=list)
    ledgers: dict[str, Ledger] = field(default_factory=dict)

    def write_file(self, path: Path) -> None:
        """Writes JSON Lines, one operation, fault or ledger per line."""
        names = [entry.name for entry in fields(Operation)]  # Avoids the deep copy of asdict.
        with path.open("w") as output:
            for operation in self.operations:
                values = {name: getattr(operation, name) for name in names}
                print(json.dumps({"operation": values}), file=output)
            for fault in self.faults:
                print(json.dumps({"fault": asdict(fault)}), file=output)
            for ledger in self.ledgers.values():
                print(json.dumps({"ledger": [ledger.summary, ledger.rows, ledger.gap_report]}),
                      file=output)


def read_history(path: Path) -> History:
    history = History()
    with path.open() as lines:
        for record in map(json.loads, filter(str.strip, lines)):
            if "operation" in record:
                history.operations.append(Operation(**record["operation"]))
            elif "fault" in record:
                history.faults.append(FaultInterval(**record["fault"]))
            else:
                summary, rows, gap_report = record["ledger"]
                history.ledgers[summary["sale"]] = Ledger(
                    summary, [LedgerRow(*row) for row in rows], gap_report)
    return history


def merge_histories(histories: list[History], clock_error: float) -> History:
    """Widens every operation by `clock_error` seconds, the largest error of any clock."""
    merged = History()
    for history in histories:
        merged.operations += [
            replace(operation, start=operation.start - clock_error,
                    latest_start=operation.latest_start - clock_error,
                    earliest_end=operation.earliest_end - clock_error,
                    end=operation.end + clock_error)
            for operation in history.operations]
        merged.faults += history.faults
        merged.ledgers |= history.ledgers
    return merged
