"""Each key's replies agree with the export, its status only advances, and has a cause."""

import math

from ..checks.sale_history import Findings, Timeline, parse_timestamp
from ..history import Operation
from .hold_history import RETURN_STATUSES, HoldHistory, Row, get_status

_SUCCESSORS = {
    "waiting": {"offered", "confirmed", *RETURN_STATUSES},
    "held": {"confirmed", *RETURN_STATUSES}, "offered": {"confirmed", *RETURN_STATUSES},
    "confirmed": {"voided"}, "released": {"voided"}, "expired": {"voided"}, "voided": set()}
_CAUSES = {"confirmed": "confirm", "released": "release", "voided": "void"}


def check_keys(sale: HoldHistory) -> Findings:
    through_position = Timeline(((operation.end, operation.reply.get("through_position", 0))
                                 for operation in sale.operations), max)
    for key in {*sale.operations_by_key, *sale.rows_by_key, *sale.positions_by_key}:
        operations = sale.operations_by_key.get(key, [])
        rows, positions = sale.rows_by_key.get(key, []), sale.positions_by_key.get(key, [])
        # The remainder of the claim that takes the last seat has released positions.
        final_statuses = {row["status"] for row in rows or positions}
        yield from _check_statuses(key, operations, final_statuses)
        for operation in operations:
            yield from _check_reply(operation, rows, positions)
            bound = through_position.get_value_before(operation.start)
            if get_status(operation) == "waiting" and all(
                    row["position"] <= bound for row in positions):
                yield "stale_waiting", f"through_position had covered {operation}"


def _check_statuses(key: str, operations: list[Operation], final_statuses: set[str]) -> Findings:
    first_times: dict[str, float] = {}
    for operation in operations:
        status = get_status(operation)
        for earlier, time in first_times.items():
            if time < operation.start and (
                    status not in (None, earlier, *_SUCCESSORS[earlier])
                    or (earlier in RETURN_STATUSES and operation.kind == "claim"
                        and operation.outcome in ("ok", "waitlisted"))):
                yield "status_regressed", f"the key was {earlier} before {operation}"
        if status:
            first_times.setdefault(status, operation.end)
    for final in final_statuses:
        # A row keeps the first cause of its return.
        if len(final_statuses) > 1 or any(
                final not in (earlier, *_SUCCESSORS[earlier]) for earlier in first_times
                if not (earlier == "voided" and final in RETURN_STATUSES)):
            yield "status_regressed", f"{key} was {first_times}, and ended as {final_statuses}"
    first_times = dict.fromkeys(final_statuses, math.inf) | first_times
    for status, time in first_times.items():
        if status in _CAUSES and not any(
                request.kind == _CAUSES[status] and request.start < time for request in operations):
            yield "status_without_cause", f"{key} was {status} without a request: {operations}"
    if {"confirmed", "voided"} <= first_times.keys() and all(
            void.is_client_void for void in operations if void.kind == "void"):
        yield "confirmed_seat_moved", f"no admin voided {key}: {operations}"


def _check_reply(operation: Operation, rows: list[Row], positions: list[Row]) -> Findings:
    reply, status = operation.reply, get_status(operation)
    if reply.get("position") and not (positions and positions[0]["position"] == reply["position"]):
        yield "changed_position", f"the waitlist has {positions} for {operation}"
    if (operation.outcome == "sold_out" or reply.get("final")) and positions:
        yield "refusal_not_final", f"the waitlist has {positions} despite {operation}"
    if operation.kind in ("confirm", "release") and (
            operation.outcome in ("no_seat", "hold_mismatch")
            or status in ("held", "offered", "waiting")):
        yield "request_not_applied", f"the client had a hold or an offer: {operation}"
    seats, expires_at = reply.get("seats"), reply.get("expires_at")
    if (seats and sorted(seats) != [row["seat"] for row in rows]) or (
            expires_at and {expires_at} != {row["expires_at"] for row in rows}):
        yield "changed_hold", f"the ledger has {rows} for {operation}"
    if status == "expired" and rows and operation.end < parse_timestamp(rows[0]["expires_at"]):
        yield "early_expiry", f"the ledger has {rows[0]} for {operation}"
