"""Promise 5: a node without a quorum delays or refuses. Every reply is timely and well-formed."""

import math

from ..history import LIBRARY_PROTOCOLS, UNREAD_OUTCOMES, Operation
from .sale_history import CheckOptions, Findings, SaleHistory


def check_availability(sale: SaleHistory) -> Findings:
    broken_connections = _list_broken_connections(sale)
    for operation in sale.operations:
        if operation.outcome == "malformed":
            yield "malformed_reply", str(operation)
        elif operation.outcome == "unknown_sale":
            yield "false_unknown_sale", str(operation)
        elif operation.outcome == "data_loss":
            yield "false_data_loss", str(operation)
        elif operation.outcome == "memory_full" and not sale.options.allows_memory_full:
            yield "false_memory_full", str(operation)
        elif operation.outcome == "ok" and _is_answered_by_minority(sale, operation):
            yield "minority_answered", str(operation)
        if operation.protocol in LIBRARY_PROTOCOLS:
            continue  # The call includes retries, so it has no deadline.
        if operation.outcome in UNREAD_OUTCOMES and operation.connection_id in broken_connections:
            continue
        reply_bound = _get_reply_bound(sale.options, operation)
        latency = operation.earliest_end - max(operation.start, operation.latest_start)
        is_late = operation.kind not in ("subscribe", "export") and latency > reply_bound
        is_dropped = (operation.outcome in UNREAD_OUTCOMES and operation.outcome != "abandoned"
                      and not _is_subscription_ended_by_partition(sale, operation))
        if ((is_late or is_dropped) and sale.options.has_all_faults and reply_bound < math.inf
                and not sale.has_gateway_failed(operation.gateway, operation.start, operation.end)):
            yield "missed_deadline", f"no reply in {reply_bound:.3f} s: {operation}"


def _get_reply_bound(options: CheckOptions, operation: Operation) -> float:
    delay = operation.gateway_delay if options.has_gateway_delays else math.inf
    return options.reply_bound + min(delay, options.max_gateway_delay)


def _list_broken_connections(sale: SaleHistory) -> set[str]:
    """Returns the connections on which a gateway's failure left a request unanswered.

    A power loss closes no connection, so the client can still write to one after the restart.
    """
    return {operation.connection_id for operation in sale.operations
            if operation.connection_id and operation.outcome in ("lost", "timeout")
            and sale.has_gateway_failed(operation.gateway, operation.start, operation.end)}


def _is_subscription_ended_by_partition(sale: SaleHistory, operation: Operation) -> bool:
    """A gateway closes its subscriptions within reply_bound of losing the path to the root."""
    bound = sale.options.reply_bound + sale.options.max_gateway_delay
    return (operation.kind, operation.outcome) == ("subscribe", "lost") and any(
        operation.gateway in (*fault.unreachable_gateways, *fault.isolated_gateways)
        and fault.start <= operation.end
        and operation.earliest_end <= fault.end + bound
        for fault in sale.faults)


def _is_answered_by_minority(sale: SaleHistory, operation: Operation) -> bool:
    """A minority may repeat what is final: an earlier key's seat or a finished sale's counts."""
    if operation.kind == "claim":
        start = sale.first_start[operation.key]
    elif operation.kind in ("page", "pause", "resume", "close", "edit") or (
            operation.kind == "read" and operation.reply["state"] not in ("sold_out", "closed")):
        start = operation.start
    else:
        return False
    return any(operation.gateway in fault.isolated_gateways
               and fault.start < start and operation.end < fault.end for fault in sale.faults)
