"""The checker of sales with holds reports each kind of violation in an altered recording."""

import re
from copy import deepcopy
from dataclasses import replace
from pathlib import Path

import pytest

from blackbox import hold_checks
from blackbox.checks.sale_history import parse_timestamp
from blackbox.history import FaultInterval
from blackbox.hold_checks import check_hold_history
from harness.checkouts import record_checkout
from harness.cluster import wait_until


def find_row(rows, status):
    return next(row for row in rows if row["status"] == status)


def find_operation(history, kind, outcome="ok", status=None):
    """Returns the last match."""
    return next(operation for operation in reversed(history.operations)
                if (operation.kind, operation.outcome) == (kind, outcome)
                and status in (None, operation.reply.get("status")))


def change_reply(kind, outcome="ok", status=None, /, **fields):
    def apply_change(history, _):
        find_operation(history, kind, outcome, status).reply |= fields
    return apply_change


def repeat_operation(kind, outcome="ok", status=None, /, **changes):
    """Adds a copy after the end of the history."""
    def apply_change(history, _):
        time = history.operations[-1].end + 1
        history.operations.append(replace(find_operation(history, kind, outcome, status),
                                          start=time, earliest_end=time, end=time, **changes))
    return apply_change


def remove_operations(is_removed):
    def apply_change(history, _):
        history.operations[:] = [entry for entry in history.operations if not is_removed(entry)]
    return apply_change


def void_confirmed_key(history, _):
    confirmation = find_operation(history, "confirm", status="confirmed")
    history.operations[:] = [entry for entry in history.operations
                             if (entry.kind, entry.key) != ("void", confirmation.key)]
    history.operations.append(replace(confirmation, kind="void", is_client_void=True))


def add_outage(history, ledger):
    start = parse_timestamp(find_row(ledger.rows, "expired")["granted_at"])
    gateways = list({operation.gateway for operation in history.operations})
    history.faults.append(FaultInterval("outage", start, start + 60, isolated_gateways=gateways))


def keep_former_holder(_, ledger):
    seat = next(row["seat"] for row in ledger.rows if row["position"])
    next(row for row in ledger.rows if row["seat"] == seat)["status"] = "confirmed"


def split_entry(_, ledger):
    """Turns an offer of a released seat into a partial one that was made at the release."""
    former, offer = next((former, offer) for former, offer in zip(ledger.rows, ledger.rows[1:])
                         if offer["position"] and former["seat"] == offer["seat"]
                         and sum(row["key"] == offer["key"] for row in ledger.positions) == 1)
    offer["granted_at"] = former["returned_at"]
    ledger.positions.append(ledger.positions[offer["position"] - 1])


MUTATIONS = [
    ("changed_seat", change_reply("claim", seat=7001, quantity=4)),
    ("changed_position", change_reply("claim", "waitlisted", position=99_999)),
    ("changed_hold", change_reply("lookup", "ok", "offered", seats=[1])),
    ("refusal_not_final", change_reply("claim", "waitlisted", final=True)),
    ("request_not_applied", change_reply("confirm", "ok", "confirmed", status="held")),
    ("status_regressed", repeat_operation("lookup", "ok", "released", reply={"status": "held"})),
    ("status_without_cause", remove_operations(lambda operation: operation.kind == "confirm")),
    ("confirmed_seat_moved", void_confirmed_key),
    ("stale_waiting", lambda history, _: history.operations.append(replace(
        find_operation(history, "lookup", status="offered"), start=history.operations[-1].end + 1,
        reply={"status": "waiting"}))),
    ("early_expiry", add_outage),
    ("two_holders", keep_former_holder),
    ("offer_order", lambda _, ledger: ledger.positions[0].update(status="waiting")),
    ("waitlist_not_contiguous", lambda _, ledger: ledger.positions.pop()),
    ("position_order",
     lambda _, ledger: ledger.positions[0].update(key=ledger.positions[-1]["key"])),
    ("applied_twice", lambda _, ledger: ledger.positions.extend(ledger.positions[-1:] * 3)),
    ("early_partial_offer", split_entry),
    ("summary_mismatch", lambda _, ledger: ledger.summary.update(confirmed=0)),
    ("lost_seat", lambda _, ledger: ledger.summary.update(returned=1, waiting=1)),
    ("inconsistent_read", change_reply("read", held=9999)),
    ("stale_read", change_reply("read", through_position=0)),
    ("page_mismatch", change_reply("page", seats=[{"seat": 7001, "key": "x", "status": "held"}])),
    ("wrong_events", remove_operations(lambda event: event.reply.get("type") == "sold_out")),
]


def test_each_rule_has_a_mutation():
    source = "".join(path.read_text() for path in Path(hold_checks.__file__).parent.glob("*.py"))
    assert set(re.findall(r'yield "(\w+)"', source)) <= {rule for rule, _ in MUTATIONS}


@pytest.mark.usefixtures("library_drivers")
def test_each_mutation_is_reported(experiment):
    with record_checkout(experiment) as checkout:
        wait_until(lambda: checkout.execute_request("read").reply["through_position"] > 200,
                   "200 positions have an offer")
        recording = (checkout.history, checkout.verify_history())
    for rule, mutate in MUTATIONS:
        history, ledger = deepcopy(recording)
        mutate(history, ledger)
        assert rule in {violation.rule for violation in check_hold_history(history, ledger)}
