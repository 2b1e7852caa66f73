"""Sale control: pause, resume, close, edit and void."""

import math
from collections import defaultdict

from ..history import Operation
from .sale_history import Findings, SaleHistory, Timeline, parse_timestamp


def check_control(sale: SaleHistory) -> Findings:
    yield from _check_pauses(sale)
    yield from _check_close(sale)
    yield from _check_edits(sale)
    yield from _check_voids(sale)
    yield from _check_void_replies(sale)
    yield from _check_client_voids(sale)
    yield from _check_pipelined_claims(sale)


def _get_latest_effect_time(operation: Operation) -> float:
    """A request without a successful reply can take effect at any later time."""
    return operation.end if operation.outcome == "ok" else math.inf


def _is_certainly_in_effect(commands: list[Operation], opposites: list[Operation],
                            start: float, end: float) -> bool:
    """Whether one of `commands` completed before `start` and no opposite followed until `end`."""
    return any(
        _get_latest_effect_time(command) < start
        and all(opposite.start > end or _get_latest_effect_time(opposite) < command.start
                for opposite in opposites)
        for command in commands)


def _list_openings(sale: SaleHistory) -> list[Operation]:
    creation = Operation("resume", sale.name, start=-math.inf, end=-math.inf, outcome="ok")
    return [creation, *sale.select_operations("resume")]


def _check_pauses(sale: SaleHistory) -> Findings:
    if not sale.options.is_complete:
        return
    pauses = sale.select_operations("pause")
    resumes = _list_openings(sale)
    for key, grant in sale.first_grant.items():
        if _is_certainly_in_effect(pauses, resumes, sale.first_start[key], grant.end):
            yield "grant_while_paused", str(grant)
    # A key that was in flight during the pause must be granted before the pause returns.
    margin = sale.options.clock_error + 0.001
    for row in sale.ledger.rows if pauses else ():
        time = parse_timestamp(row.granted_at)
        if _is_certainly_in_effect(pauses, resumes, time - margin, time + margin):
            yield "grant_while_paused", f"the sale was paused at the time of {row}"
    for operation in sale.operations:
        state = operation.reply.get("state") if operation.kind == "read" else None
        interval = (operation.start, operation.end)
        if state == "paused" or (operation.kind, operation.outcome) == ("claim", "not_open"):
            if _is_certainly_in_effect(resumes, pauses, *interval):
                yield "false_pause", f"the sale was open throughout {operation}"
        elif state == "open" and _is_certainly_in_effect(pauses, resumes, *interval):
            yield "stale_state", f"the sale was paused throughout {operation}"


def _check_close(sale: SaleHistory) -> Findings:
    close_start = min((close.start for close in sale.select_operations("close")), default=math.inf)
    close_end = sale.get_first_end("close", "ok")
    for operation in sale.operations:
        state = operation.reply.get("state")
        if operation.kind == "close" and operation.outcome == "ok":
            if operation.reply["granted"] != len(sale.ledger.rows):
                yield "close_not_final", f"the ledger has {len(sale.ledger.rows)} rows: {operation}"
        elif "closed" in (operation.outcome, state) or (
                operation.outcome == "invalid_state" and operation.kind != "edit"
                and not sale.is_sold_out):
            if operation.end < close_start and sale.options.is_complete:
                yield "false_close", f"nobody closed the sale before {operation}"
        elif state in ("open", "paused") and operation.start > close_end and not sale.is_sold_out:
            yield "stale_state", f"the sale was closed before {operation}"


def _check_edits(sale: SaleHistory) -> Findings:
    """The capacity of an open sale only increases, and is final at the last seat."""
    edits, reads = sale.select_operations("edit", "ok"), sale.select_operations("read", "ok")
    capacities = [*((edit, edit.quantity) for edit in edits),
                  *((read, read.reply["capacity"]) for read in reads)]
    earlier_capacity = Timeline(((operation.end, value) for operation, value in capacities), max)
    for operation, capacity in capacities if sale.select_operations("edit") else ():
        if capacity < (bound := earlier_capacity.get_value_before(operation.start)):
            yield "stale_capacity", f"the capacity was {bound} before {operation}"
        is_final = operation.kind == "read" and operation.reply["remaining"] == 0
        if capacity > sale.capacity or (is_final and capacity != sale.capacity):
            yield "capacity_not_final", f"the final capacity is {sale.capacity}: {operation}"


def _check_voids(sale: SaleHistory) -> Findings:
    lookups_by_key: dict[str, list[Operation]] = defaultdict(list)
    for lookup in sale.select_operations("lookup"):
        lookups_by_key[lookup.key].append(lookup)
    for key, claims in sale.claims_by_key.items():
        voids = sale.voids_by_key.get(key, [])
        void_start = min((void.start for void in voids), default=math.inf)
        void_end = min(map(_get_latest_effect_time, voids), default=math.inf)
        for request in (*claims, *lookups_by_key.get(key, [])):
            follows_void = request.start > void_end or any(
                void.outcome == "ok" and void.is_pipelined_before(request) for void in voids)
            # A gateway's filter knows no voids, but refuses only keys that are not in the ledger.
            refusals = ("sold_out", "closed") if sale.rows_by_key.get(key) else ()
            if follows_void and request.outcome in ("ok", "no_seat", "key_reused", *refusals):
                yield "void_not_durable", f"the key was voided at {void_end:.6f}: {request}"
            if request.outcome == "voided" and request.end < void_start:
                yield "false_void", f"nobody voided the key before {request}"
        for row in sale.rows_by_key.get(key, []):
            if void_end < math.inf and not row.voided:
                yield "void_not_durable", f"the key of {row} was voided at {void_end:.6f}"
            if row.voided and not voids:
                yield "false_void", f"nobody voided the key of {row}"


def _check_void_replies(sale: SaleHistory) -> Findings:
    """A void also stops an attempt in flight, so its reply names the key's final seats."""
    for void in sale.select_operations("void", "ok"):
        rows = sale.rows_by_key.get(void.key, [])
        expected = (rows[0].seat, len(rows), rows[0].granted_at) if rows else (None, None, None)
        actual = tuple(void.reply.get(name) for name in ("seat", "quantity", "granted_at"))
        if actual == expected:
            continue
        was_in_flight = (actual == (None, None, None) and void.key not in sale.first_grant
                         and sale.observed_granted.get_value_before(void.start) < rows[0].seat)
        if was_in_flight:
            yield "void_missed_seat", f"the ledger has {rows} for {void}"
        else:
            yield "void_reply_mismatch", f"the ledger has {rows} for {void}"


def _check_client_voids(sale: SaleHistory) -> Findings:
    """Without holds, a seat is confirmed once a client has it."""
    for void in sale.select_operations("void", "confirmed"):
        if void.key not in sale.rows_by_key:
            yield "false_confirmed", f"the ledger has no row for {void}"
    for key, voids in sale.voids_by_key.items():
        if key in sale.first_grant and all(void.is_client_void for void in voids) and any(
                row.voided for row in sale.rows_by_key.get(key, [])):
            yield "confirmed_seat_voided", f"{voids} voided the seat of {sale.first_grant[key]}"


def _check_pipelined_claims(sale: SaleHistory) -> Findings:
    """A void, pause or close waits for the earlier claims of its connection."""
    if not sale.options.is_complete:
        return
    commands_by_outcome = {"not_open": sale.select_operations("pause"),
                           "closed": sale.select_operations("close")}
    openings = _list_openings(sale)
    for claim in sale.select_operations("claim"):
        commands = (sale.voids_by_key.get(claim.key, []) if claim.outcome == "voided"
                    else commands_by_outcome.get(claim.outcome, []))
        other_commands = [command for command in commands if not claim.is_pipelined_before(command)]
        reversals = openings if claim.outcome == "not_open" else openings[:1]
        if len(other_commands) < len(commands) and _is_certainly_in_effect(
                reversals, other_commands, claim.start, claim.end):
            yield "claim_overtaken", f"only a later command of its connection explains {claim}"
