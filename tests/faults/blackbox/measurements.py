"""Stalls and alarm delays, derived from a history."""

import math
from collections.abc import Collection
from typing import NamedTuple

from .checks import CheckOptions, split_by_sale
from .checks.alarm import get_last_grant_time
from .history import FINAL_OUTCOMES, History, Operation


class ClaimLatency(NamedTuple):
    first_attempt: Operation
    seconds: float  # From the scheduled time to the first final outcome; infinite without one.


def get_claim_latencies(history: History, start: float = -math.inf, end: float = math.inf,
                        excluded_gateways: Collection[str] = ()) -> list[ClaimLatency]:
    """Covers each key that was unanswered at some time in [start, end], retries included.

    Keys whose client left, met a paused sale or used one of `excluded_gateways` are omitted.
    """
    attempts_by_key: dict[tuple[str, str], list[Operation]] = {}
    for operation in history.operations:
        if operation.kind == "claim":
            attempts_by_key.setdefault((operation.sale, operation.key), []).append(operation)
    latencies = []
    for attempts in attempts_by_key.values():
        first = min(attempts, key=lambda attempt: attempt.start)
        final_time = min((attempt.end for attempt in attempts if attempt.outcome in FINAL_OUTCOMES),
                         default=math.inf)
        is_omitted = any(
            attempt.gateway in excluded_gateways or attempt.disconnects
            or attempt.outcome == "not_open"
            for attempt in attempts if attempt.start < final_time)
        scheduled = first.scheduled or first.start
        if not is_omitted and scheduled <= end and final_time >= start:
            latencies.append(ClaimLatency(first, final_time - scheduled))
    return latencies


def get_alarm_delays(history: History, excluded_gateways: Collection[str] = ()) -> list[float]:
    """Returns the seconds from the last grant to each alarm that a client was waiting for."""
    delays = []
    for sale in split_by_sale(history, CheckOptions()):
        if sale.is_sold_out:
            last_grant_time = get_last_grant_time(sale)
            delays += [alarm.end - last_grant_time
                       for alarm in sale.select_operations("subscribe", "ok")
                       if alarm.start < last_grant_time and alarm.gateway not in excluded_gateways]
    return delays
