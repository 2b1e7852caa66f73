"""A seat has one holder at a time, expires no earlier than stated, and follows the waitlist."""

import math
from collections import Counter
from itertools import pairwise

from ..checks.sale_history import Findings, Timeline, parse_timestamp
from ..history import LIBRARY_PROTOCOLS
from .hold_history import LIVE_STATUSES, RETURN_STATUSES, HoldHistory, get_status, group_rows

_CLOCK_ERROR_SECONDS = 0.002
_UNCOUNTED_INTERRUPTION_SECONDS = 0.25
_INCREASING_FIELDS = ("added", "released", "expired", "voided", "positions", "through_position")


def check_transfers(sale: HoldHistory) -> Findings:
    for check in (_check_holders, _check_expiries, _check_waitlist, _check_final_counts,
                  _check_reads, _check_pages, _check_events):
        yield from check(sale)


def _check_holders(sale: HoldHistory) -> Findings:
    for rows in sale.rows_by_seat.values():
        for former, later in pairwise(rows):
            if former["status"] not in RETURN_STATUSES or not later["position"]:
                yield "two_holders", f"{former} precedes {later}"
                continue
            offer_time = min((operation.end for operation in sale.operations_by_key[later["key"]]
                              if operation.reply.get("seats")), default=math.inf)
            for operation in sale.operations_by_key[former["key"]]:
                if operation.start > offer_time and (get_status(operation) in LIVE_STATUSES or (
                        operation.kind, operation.outcome) == ("claim", "ok")):
                    yield "two_holders", f"a reply had shown {later} before {operation}"
            if (former["position"] or 0) >= later["position"]:
                yield "offer_order", f"{former} precedes {later}"


def _list_interruptions(sale: HoldHistory) -> list[tuple[float, float]]:
    """Returns the certain pauses and outages. Precondition: they do not overlap."""
    resumes = sale.select_operations("resume")
    starts_by_end: dict[float, float] = {}
    for pause in sale.select_operations("pause", "ok"):
        end = min((resume.start for resume in resumes
                   if resume.outcome != "ok" or resume.end > pause.start), default=math.inf)
        starts_by_end.setdefault(end, pause.end)
    gateways = {operation.gateway for operation in sale.operations if operation.gateway}
    return [*((start, end) for end, start in starts_by_end.items()),
            *((fault.start, fault.end) for fault in sale.faults
              if fault.isolated_gateways and gateways <= set(fault.isolated_gateways))]


def _check_expiries(sale: HoldHistory) -> Findings:
    interruptions = _list_interruptions(sale)
    for row in sale.ledger.rows:
        start = parse_timestamp(row["granted_at"])
        if abs(parse_timestamp(row["expires_at"]) - start - sale.hold_seconds) > 1e-5:
            yield "changed_hold", f"hold_seconds is {sale.hold_seconds}: {row}"
        if row["status"] == "expired":
            end = parse_timestamp(row["returned_at"])
            deferral = sum(max(0, min(end, last) - max(start, first)
                               - _UNCOUNTED_INTERRUPTION_SECONDS) for first, last in interruptions)
            if end - start - deferral < sale.hold_seconds - _CLOCK_ERROR_SECONDS:
                yield "early_expiry", f"{deferral:.3f} s of pauses and outages fall within {row}"


def _check_waitlist(sale: HoldHistory) -> Findings:
    positions, summary = sale.ledger.positions, sale.ledger.summary
    if ([row["position"] for row in positions] != list(range(1, summary["positions"] + 1))
            or len(positions) > summary["waitlist_capacity"]):
        yield "waitlist_not_contiguous", f"the waitlist has {len(positions)} rows: {summary}"
    last_offer = max(row["position"] or 0 for row in sale.ledger.rows)
    for row in positions[:last_offer]:
        if row["status"] == "waiting":
            yield "offer_order", f"position {last_offer} has an offer, but not {row}"
    highest_position = Timeline(((operation.end, operation.reply.get("position") or 0)
                                 for operation in sale.operations), max)
    for key, rows in sale.positions_by_key.items():
        claims = [claim for claim in sale.operations_by_key[key] if claim.kind == "claim"]
        start = min((claim.start for claim in claims), default=math.inf)
        if rows[0]["position"] <= highest_position.get_value_before(start):
            yield "position_order", f"a reply had shown a later position than {rows[0]}: {claims}"
        if len(rows) > max((claim.quantity for claim in claims), default=0):
            yield "applied_twice", f"the waitlist has {rows} for {claims}"
        offers = [row for row in sale.rows_by_key[key] if row["position"]]
        if 0 < len(offers) < len(rows):
            first_return = min(_get_previous_return_time(sale, offer["seat"], key)
                               for offer in offers)
            if (parse_timestamp(offers[0]["granted_at"]) - first_return
                    < sale.hold_seconds - _CLOCK_ERROR_SECONDS):
                yield "early_partial_offer", f"its first seat returned at {first_return}: {offers}"


def _get_previous_return_time(sale: HoldHistory, seat: int, key: str) -> float:
    """Returns 0 for an added seat, which has no earlier row."""
    return max((parse_timestamp(former["returned_at"]) for former, later
                in pairwise(sale.rows_by_seat[seat])
                if later["key"] == key and former["returned_at"]), default=0)


def _check_final_counts(sale: HoldHistory) -> Findings:
    ledger, summary = sale.ledger, sale.ledger.summary
    counts = Counter(row["status"] for row in ledger.rows)
    seats = range(summary["first_seat"], summary["first_seat"] + summary["capacity"])
    unsold_seats = sorted(set(seats) - {row["seat"] for row in ledger.rows
                                        if row["status"] in LIVE_STATUSES})
    if (any(summary[name] != counts[name] for name in (*LIVE_STATUSES, "released", "expired"))
            or unsold_seats != ledger.unsold_seats
            or any(row["seat"] not in seats for row in ledger.rows)):
        yield "summary_mismatch", f"the rows have {counts}, {len(unsold_seats)} unsold: {summary}"
    if summary["returned"] and summary["waiting"]:
        yield "lost_seat", f"a returned seat was not offered: {summary}"


def _check_reads(sale: HoldHistory) -> Findings:
    reads = sale.select_operations("read", "ok")
    floors = {name: Timeline(((read.end, read.reply[name]) for read in reads), max)
              for name in _INCREASING_FIELDS}
    # The seats that were confirmed for good, from the first reply that showed it.
    floors["confirmed"] = Timeline(
        (min((operation.end for operation in sale.operations_by_key[row["key"]]
              if get_status(operation) == "confirmed"), default=math.inf), 1)
        for row in sale.ledger.rows if row["status"] == "confirmed")
    for read in reads:
        reply = read.reply
        parts = [reply[name] for name in (*LIVE_STATUSES, "returned")]
        if sum(parts) != reply["granted"] + reply["added"] or min(*parts, reply["waiting"]) < 0:
            yield "inconsistent_read", str(read)
        for name, timeline in floors.items():
            if reply[name] < (bound := timeline.get_value_before(read.start)):
                yield "stale_read", f"{name} was {bound} before {read}"


def _check_pages(sale: HoldHistory) -> Findings:
    for page in sale.select_operations("page", "ok"):
        for seat, rows in group_rows(page.reply["seats"], "seat").items():
            if sum(row["status"] in LIVE_STATUSES for row in rows) > 1:
                yield "two_holders", f"a page at {page.end} has {rows}"
            if not {row["key"] for row in rows} <= {row["key"] for row in sale.rows_by_seat[seat]}:
                yield "page_mismatch", f"the final ledger lacks one of {rows}"


def _check_events(sale: HoldHistory) -> Findings:
    for protocol in LIBRARY_PROTOCOLS:
        events = [event.reply for event in sale.select_operations("event")
                  if event.protocol == protocol]
        values = [event["through_position"] for event in events if event["type"] == "offered"]
        alarm_count = sum(event["type"] == "sold_out" for event in events)
        if events and (alarm_count != 1 or values != sorted(set(values))
                       or values[-1:] != [sale.ledger.summary["through_position"]]):
            yield "wrong_events", f"{protocol} had {alarm_count} alarms and the offers {values}"
