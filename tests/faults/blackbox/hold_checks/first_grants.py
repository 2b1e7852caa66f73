"""Reduces a sale with holds to its first grants, which the five promises cover."""

from dataclasses import replace
from typing import Any

from ..history import History, Ledger, Operation, parse_ledger_rows
from .hold_history import HoldLedger


def project_first_grants(history: History, ledger: HoldLedger) -> History:
    """Returns a history without holds, whose seats start at 1."""
    offset = ledger.summary["first_seat"] - 1
    rows = parse_ledger_rows([row | {"seat": row["seat"] - offset} for row in ledger.rows
                              if row["position"] is None])
    # A row keeps the first cause of its return, so keys.py checks the voids instead.
    projection = Ledger(_remove_added_seats(ledger.summary),
                        [row._replace(voided=False) for row in rows],
                        [seat - offset for seat in ledger.gap_report])
    return History([_project_operation(operation, offset) for operation in history.operations],
                   history.faults, {ledger.summary["sale"]: projection})


def _remove_added_seats(reading: dict[str, Any]) -> dict[str, Any]:
    return reading | {"capacity": reading["capacity"] - reading["added"]}


def _project_operation(operation: Operation, offset: int) -> Operation:
    kind, outcome, reply = operation.kind, operation.outcome, operation.reply
    if kind in ("claim", "lookup") and outcome == "ok" and reply.get("seat"):
        return replace(operation, reply=reply | {"seat": reply["seat"] - offset})
    if kind == "claim":
        outcomes = {"waitlisted": "sold_out", "released": "unavailable", "expired": "unavailable",
                    "voided": "unavailable"}
        return replace(operation, outcome=outcomes.get(outcome, outcome))
    if (kind, outcome) == ("read", "ok"):
        return replace(operation, reply=_remove_added_seats(reply))
    if kind in ("pause", "resume", "subscribe") or outcome == "no_seat":
        return operation
    # Only the rules on deadlines and malformed replies apply to this kind.
    return replace(operation, kind="event" if kind == "event" else f"hold_{kind}",
                   outcome="ok" if outcome in ("voided", "invalid_state") else outcome)
