"""Promise 2: seats are unique, bounded and in real-time order, and gaps are reported."""

import math
from collections import Counter

from .sale_history import Findings, SaleHistory


def check_seats(sale: SaleHistory) -> Findings:
    yield from _check_uniqueness(sale)
    yield from _check_order(sale)
    yield from _check_gap_report(sale)
    yield from _check_deliveries(sale)


def _check_uniqueness(sale: SaleHistory) -> Findings:
    key_by_seat: dict[int, str] = {}
    for grant in sale.select_operations("claim", "ok"):
        for seat in range(grant.reply["seat"], grant.reply["seat"] + grant.reply["quantity"]):
            if not 1 <= seat <= sale.capacity:
                yield "seat_out_of_range", f"capacity is {sale.capacity}: {grant}"
            if key_by_seat.setdefault(seat, grant.key) != grant.key:
                yield "duplicate_seat", f"key {key_by_seat[seat]} also has seat {seat}: {grant}"
    rows = sale.ledger.rows
    if len(rows) > sale.capacity:
        yield "seat_out_of_range", f"the ledger has {len(rows)} rows, capacity {sale.capacity}"
    for expected_seat, row in enumerate(rows, start=1):
        if row.seat != expected_seat:
            yield "ledger_not_contiguous", f"expected seat {expected_seat}, found {row}"
            break


def _check_order(sale: SaleHistory) -> Findings:
    for key, start in sale.first_start.items():
        rows = sale.rows_by_key.get(key)
        observed_seat = sale.observed_granted.get_value_before(start)
        if rows and rows[0].seat <= observed_seat:
            yield "order", (f"{rows[0]} was first requested at {start:.6f}, after a reply had "
                            f"shown seat {observed_seat} to be granted")


def _check_gap_report(sale: SaleHistory) -> Findings:
    ledger = sale.ledger
    counts = Counter(row.delivery for row in ledger.rows)
    expected = {"granted": len(ledger.rows), "gaps": counts["gap"],
                "unconfirmed": counts["unconfirmed"],
                "count": counts["acknowledged"] + counts["unconfirmed"]}
    if any(ledger.summary[name] != value for name, value in expected.items()):
        yield "summary_mismatch", f"the rows give {expected}, the final read {ledger.summary}"
    undelivered = [row.seat for row in ledger.rows if row.delivery != "acknowledged"]
    if ledger.gap_report != undelivered:
        difference = sorted(set(ledger.gap_report) ^ set(undelivered))
        yield "gap_report_mismatch", f"the report and the rows differ at seats {difference[:20]}"


def _check_deliveries(sale: SaleHistory) -> Findings:
    for key, claims in sale.claims_by_key.items():
        grants = [claim for claim in claims if claim.outcome == "ok"]
        for row in sale.rows_by_key.get(key, []):
            if row.delivery == "gap" and grants:
                yield "false_gap", f"{row} was delivered by {grants[0]}"
            elif row.delivery == "unconfirmed" and sale.options.has_all_faults:
                for grant in grants:
                    if not sale.has_gateway_failed(grant.gateway, grant.start, math.inf):
                        yield "lost_receipt", f"{row} was delivered by {grant}"
                        break
            elif row.delivery == "acknowledged" and key not in sale.possible_delivery_time:
                yield "unreported_gap", f"no reply can have delivered {row}: {claims}"
