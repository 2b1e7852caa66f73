"""The final export of a sale with holds, and the indexes that its checks share."""

from collections import defaultdict
from typing import Any, NamedTuple

from ..deployment import Deployment
from ..history import History, Operation

Row = dict[str, Any]
LIVE_STATUSES = ("held", "offered", "confirmed")
RETURN_STATUSES = ("released", "expired", "voided")


class HoldLedger(NamedTuple):
    summary: dict[str, Any]
    rows: list[Row]
    positions: list[Row]
    gap_report: list[int]
    unsold_seats: list[int]


def fetch_hold_ledger(deployment: Deployment, sale: str) -> HoldLedger:
    """Precondition: the sale no longer changes."""
    def fetch_list(query: str, name: str = "seats") -> list[Row]:
        rows, after = [], 0
        while after is not None:
            page = deployment.call_api("GET", f"/v1/sales/{sale}/{query}after={after}&limit=5000")
            rows += page[name]
            after = page["next_after"]
        return rows
    return HoldLedger(deployment.call_api("GET", f"/v1/sales/{sale}"), fetch_list("seats?"),
                      fetch_list("waitlist?", "positions"),
                      [row["seat"] for row in fetch_list("seats?gaps=true&")],
                      [row["seat"] for row in fetch_list("seats?status=unsold&")])


def get_status(operation: Operation) -> str | None:
    """Returns the key's status, if the reply shows it."""
    if operation.outcome in (*RETURN_STATUSES, "confirmed"):
        return operation.outcome
    if operation.outcome == "ok":
        return "voided" if operation.kind == "void" else operation.reply.get("status")
    return None


def group_rows(rows: list[Row], field: str) -> dict[Any, list[Row]]:
    groups = defaultdict(list)
    for row in rows:
        groups[row[field]].append(row)
    return groups


class HoldHistory:
    def __init__(self, history: History, ledger: HoldLedger) -> None:
        self.ledger = ledger
        self.faults = history.faults
        self.hold_seconds: int = ledger.summary["hold_seconds"]
        self.operations = sorted((operation for operation in history.operations
                                  if operation.outcome != "not_sent"), key=lambda entry: entry.end)
        self.operations_by_key: dict[str, list[Operation]] = defaultdict(list)
        for operation in self.operations:
            if operation.key:
                self.operations_by_key[operation.key].append(operation)
        self.rows_by_key = group_rows(ledger.rows, "key")
        self.rows_by_seat = group_rows(ledger.rows, "seat")
        self.positions_by_key = group_rows(ledger.positions, "key")

    def select_operations(self, kind: str, outcome: str | None = None) -> list[Operation]:
        return [operation for operation in self.operations
                if operation.kind == kind and outcome in (None, operation.outcome)]
