"""Sale control: pause, resume, close and void."""

import math
from collections import defaultdict

from ..history import Operation
from .sale_history import Findings, SaleHistory


def check_control(sale: SaleHistory) -> Findings:
    yield from _check_pauses(sale)
    yield from _check_close(sale)
    yield from _check_voids(sale)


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


def _check_pauses(sale: SaleHistory) -> Findings:
    if not sale.options.is_complete:
        return
    pauses = sale.select_operations("pause")
    creation = Operation("resume", sale.name, start=-math.inf, end=-math.inf, outcome="ok")
    resumes = [creation, *sale.select_operations("resume")]
    for key, grant in sale.first_grant.items():
        if _is_certainly_in_effect(pauses, resumes, sale.first_start[key], grant.end):
            yield "grant_while_paused", str(grant)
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
                operation.outcome == "invalid_state" and not sale.is_sold_out):
            if operation.end < close_start and sale.options.is_complete:
                yield "false_close", f"nobody closed the sale before {operation}"
        elif state in ("open", "paused") and operation.start > close_end and not sale.is_sold_out:
            yield "stale_state", f"the sale was closed before {operation}"


def _check_voids(sale: SaleHistory) -> Findings:
    voids_by_key: dict[str, list[Operation]] = defaultdict(list)
    for void in sale.select_operations("void"):
        voids_by_key[void.key].append(void)
    for key, claims in sale.claims_by_key.items():
        voids = voids_by_key.get(key, [])
        void_start = min((void.start for void in voids), default=math.inf)
        void_end = min(map(_get_latest_effect_time, voids), default=math.inf)
        for claim in claims:
            if claim.start > void_end and claim.outcome in ("ok", "sold_out", "closed"):
                yield "void_not_durable", f"the key was voided at {void_end:.6f}: {claim}"
            if claim.outcome == "voided" and claim.end < void_start:
                yield "false_void", f"nobody voided the key before {claim}"
        for row in sale.rows_by_key.get(key, []):
            if void_end < math.inf and not row.voided:
                yield "void_not_durable", f"the key of {row} was voided at {void_end:.6f}"
            if row.voided and not voids:
                yield "false_void", f"nobody voided the key of {row}"
