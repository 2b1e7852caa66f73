"""The checker accepts a valid history and reports each kind of violation."""

import math
import re
from dataclasses import replace
from datetime import datetime, timezone
from pathlib import Path

import pytest

from blackbox import checks
from blackbox.checks import CheckOptions, check_history
from blackbox.history import (FaultInterval, History, Ledger, LedgerRow, Operation,
                              merge_histories, read_history)


def format_time(seconds):
    return datetime.fromtimestamp(seconds, timezone.utc).isoformat()


def make_operation(kind, start, outcome="ok", key="", quantity=1, duration=0.1, reply=None):
    return Operation(kind, "sale", "gateway", "http", key, quantity, start, start,
                     start + duration, start + duration, outcome, reply or {})


def make_grant(start, key, seat, quantity=1, kind="claim", **fields):
    return make_operation(kind, start, "ok", key, quantity,
                          reply={"seat": seat, "quantity": quantity, **fields})


def make_summary(granted, gaps=0, **overrides):
    return {"sale": "sale", "sale_id": 7, "state": "open", "capacity": 5, "granted": granted,
            "gaps": gaps, "count": granted - gaps, "unconfirmed": 0, "remaining": 5 - granted,
            **overrides}


def make_read(start, granted, gaps=0, **overrides):
    return make_operation("read", start, reply=make_summary(granted, gaps, **overrides))


def make_history():
    """Key a has seat 1, b has 2 and 3, c leaves seat 4 as a gap, d has 5, e is too late."""
    rows = [LedgerRow(seat, key, format_time(time + 0.05), "gap" if key == "c" else "acknowledged",
                      False)
            for seat, key, time in [(1, "a", 10), (2, "b", 20), (3, "b", 20), (4, "c", 30),
                                    (5, "d", 40)]]
    operations = [
        make_grant(10, "a", 1), make_grant(20, "b", 2, 2),
        make_operation("claim", 30, "abandoned", "c"), make_grant(40, "d", 5),
        make_operation("claim", 50, "sold_out", "e"), make_grant(60, "a", 1),
        make_read(15, 1), make_read(35, 4, 1), make_read(55, 5, 1, state="sold_out"),
        make_operation("subscribe", 1, duration=39.2),
        make_operation("pause", 22), make_operation("claim", 23, "not_open", "f"),
        make_operation("resume", 24),
        make_operation("void", 25, key="g"), make_operation("claim", 26, "voided", "g"),
        make_operation("claim", 62, "sold_out", "g"),
        make_grant(27, "a", 1, kind="lookup"), make_operation("lookup", 5, "no_seat", "a")]
    ledger = Ledger(make_summary(5, 1, state="sold_out"), rows, [4])
    return History(operations, [], {"sale": ledger})


def make_page(start, seats, after=0, limit=10, gaps=0, next_after=None, kind="page", **changes):
    """Has the final rows of `seats`, with `changes` applied to the last one."""
    rows = [make_history().ledgers["sale"].rows[seat - 1]._asdict() for seat in seats]
    if changes:
        rows[-1] |= changes
    return replace(make_operation(kind, start, reply={"seats": rows, "next_after": next_after}),
                   query={"after": after, "limit": limit, "gaps": gaps})


def add_operations(*operations):
    return lambda history: history.operations.extend(operations)


def add_pipeline(*operations):
    return add_operations(*(
        replace(operation, connection_id="connection", start=operation.start + index / 1000)
        for index, operation in enumerate(operations)))


def combine_changes(*changes):
    def apply_changes(history):
        for change in changes:
            change(history)
    return apply_changes


def change_row(index, **changes):
    def apply_change(history):
        rows = history.ledgers["sale"].rows
        rows[index] = rows[index]._replace(**changes)
    return apply_change


def change_operation(index, **changes):
    def apply_change(history):
        history.operations[index] = replace(history.operations[index], **changes)
    return apply_change


def add_fault(**gateways):
    return lambda history: history.faults.append(FaultInterval("fault", 9, 16, **gateways))


MUTATIONS = [
    ("lost_claim", add_operations(make_grant(10, "x", 1))),
    ("changed_seat", add_operations(make_grant(61, "a", 4))),
    ("changed_timestamp", add_operations(make_grant(61, "a", 1, granted_at=format_time(61)))),
    ("wrong_timestamp", change_row(0, granted_at=format_time(8.9))),
    ("wrong_timestamp", change_row(0, granted_at=format_time(11.2))),
    ("refusal_not_final", add_operations(make_operation("claim", 61, "sold_out", "a"))),
    ("refusal_not_final", add_operations(
        make_operation("lookup", 5, "no_seat", "a", reply={"final": True}))),
    ("false_key_reuse", add_operations(make_operation("claim", 61, "key_reused", "a"))),
    ("missed_key_reuse", add_operations(replace(make_grant(61, "a", 1), quantity=2))),
    ("stale_lookup", add_operations(make_operation("lookup", 12, "no_seat", "a"))),
    ("applied_twice", change_row(3, key="a")),
    ("applied_twice", change_row(1, key="a")),
    ("partial_quantity", change_operation(2, quantity=2)),
    ("unknown_key", change_row(3, key="x")),
    ("refused_claim_applied", change_operation(2, outcome="not_open")),
    ("refused_claim_applied", combine_changes(change_operation(2, outcome="not_open"),
                                              add_operations(make_grant(31, "c", 4)))),
    ("refused_claim_applied", combine_changes(
        change_operation(2, outcome="not_open"), change_row(3, granted_at=format_time(36)),
        add_operations(make_grant(36, "c", 4)))),
    ("false_key_reuse", add_operations(make_operation("claim", 28, "key_reused", "f", 2))),
    ("seat_out_of_range", add_operations(make_grant(10, "x", 6))),
    ("seat_out_of_range", add_operations(make_grant(10, "x", 0))),
    ("duplicate_seat", add_operations(make_grant(10, "x", 1))),
    ("ledger_not_contiguous", lambda history: history.ledgers["sale"].rows.pop(3)),
    ("order", change_operation(3, start=3.0, earliest_end=4.0, end=4.0)),
    ("summary_mismatch", change_row(3, delivery="acknowledged")),
    ("gap_report_mismatch", lambda history: history.ledgers["sale"].gap_report.clear()),
    ("false_gap", add_operations(make_grant(61, "c", 4))),
    ("lost_receipt", change_row(0, delivery="unconfirmed")),
    ("unreported_gap", change_operation(3, outcome="unavailable")),
    ("early_alarm", lambda history: history.ledgers["sale"].rows.pop()),
    ("grant_after_alarm", add_operations(make_operation("subscribe", 1, duration=38))),
    ("grant_after_alarm", change_row(4, granted_at=format_time(41))),
    ("state_after_alarm", add_operations(make_read(45, 5, 1))),
    ("late_alarm", add_operations(make_operation("subscribe", 1, duration=41.1))),
    ("late_alarm", add_operations(make_operation("subscribe", 70, "abandoned", duration=2.1))),
    ("inconsistent_read", add_operations(make_read(15, 1, remaining=3))),
    ("read_too_low", add_operations(make_read(21, 3, 1))),
    ("read_too_high", add_operations(make_read(15, 2))),
    ("read_too_high", add_operations(make_operation("read", 20, reply=make_summary(3),
                                                    duration=0.05))),
    ("read_too_high", add_operations(make_read(37, 4))),
    ("count_decreased", add_operations(make_read(32, 4))),
    ("stale_read", add_operations(make_read(37, 3))),
    ("grant_while_paused", change_operation(12, start=45.0, earliest_end=45.1, end=45.1)),
    ("grant_while_paused", change_row(1, granted_at=format_time(23))),
    ("false_pause", add_operations(make_operation("claim", 28, "not_open", "x"))),
    ("stale_state", add_operations(make_read(23, 3))),
    ("close_not_final", add_operations(make_operation("close", 36, reply={"granted": 4}))),
    ("stale_capacity", add_operations(make_operation("edit", 11, quantity=5),
                                      make_read(12, 1, capacity=4, remaining=3))),
    ("stale_capacity", add_operations(make_operation("edit", 16, quantity=4))),
    ("capacity_not_final", add_operations(make_operation("edit", 70, quantity=6))),
    ("capacity_not_final", add_operations(make_operation("edit", 13, quantity=5),
                                          make_read(12, 1, capacity=1, remaining=0))),
    ("inconsistent_read", add_operations(make_read(12, 1, capacity=4, remaining=3))),
    ("void_not_durable", combine_changes(change_row(4, voided=True), add_pipeline(
        make_grant(45, "d", 5, kind="void"), make_operation("claim", 45, "sold_out", "d")))),
    ("false_close", add_operations(make_operation("claim", 36, "closed", "x"))),
    ("void_not_durable", combine_changes(change_row(4, voided=True), add_operations(
        make_grant(45, "d", 5, kind="void"), make_operation("claim", 61, "sold_out", "d")))),
    ("void_not_durable", add_operations(make_operation("void", 70, key="a"))),
    ("false_void", add_operations(make_operation("claim", 61, "voided", "a"))),
    ("void_not_durable", add_operations(make_operation("lookup", 61, "no_seat", "g"))),
    ("void_missed_seat", add_operations(make_operation("void", 30, key="c"))),
    ("void_reply_mismatch", add_operations(make_operation("void", 70, key="a"))),
    ("false_void", add_operations(make_operation("lookup", 61, "voided", "a"))),
    ("false_void", change_row(0, voided=True)),
    ("false_memory_full", add_operations(make_operation("claim", 28, "memory_full", "x"))),
    ("false_confirmed", add_operations(make_operation("void", 70, "confirmed", "e"))),
    ("confirmed_seat_voided", combine_changes(change_row(4, voided=True), add_operations(
        replace(make_grant(40, "d", 5, kind="void"), is_client_void=True)))),
    ("void_not_durable", add_pipeline(make_operation("void", 28, key="x"),
                                      make_operation("claim", 28, "key_reused", "x"))),
    ("claim_overtaken", add_pipeline(make_operation("claim", 28, "voided", "x"),
                                     make_operation("void", 28, key="x"))),
    ("claim_overtaken", add_pipeline(make_operation("claim", 28, "not_open", "x"),
                                     make_operation("pause", 28))),
    ("claim_overtaken", add_pipeline(make_operation("claim", 70, "closed", "x"),
                                     make_operation("close", 70, reply={"granted": 5}))),
    ("malformed_page", add_operations(make_page(35, [1, 2, 4]))),
    ("malformed_page", add_operations(make_page(35, [2, 3, 4], kind="export"))),
    ("malformed_page", add_operations(make_page(35, [1, 2, 3, 4], limit=3))),
    ("malformed_page", add_operations(make_page(35, [1, 2], next_after=3))),
    ("malformed_page", add_operations(make_page(35, [], after=2, next_after=2))),
    ("malformed_page", add_operations(make_page(35, [3, 4], gaps=1))),
    ("malformed_page", add_operations(make_page(35, [4, 4], gaps=1))),
    ("page_mismatch", add_operations(make_page(15, [1], key="b"))),
    ("page_mismatch", add_operations(make_page(15, [1], granted_at=format_time(11)))),
    ("page_mismatch", add_operations(make_page(55, [5], after=5, seat=6))),
    ("stale_page", add_operations(make_page(25, [1, 2]))),
    ("stale_page", add_operations(make_page(25, [1], kind="export"))),
    ("stale_page", add_operations(make_page(15, [1]), make_page(16, [1], delivery="unconfirmed"))),
    ("order", add_operations(make_page(15, [1, 2, 3]))),
    ("stale_read", add_operations(make_page(31, [1, 2, 3, 4]), make_read(32, 3))),
    ("false_gap", add_operations(make_page(15, [1], delivery="gap"))),
    ("unreported_gap", add_operations(make_page(35, [1, 2, 3, 4], delivery="acknowledged"))),
    ("unreported_gap", add_operations(make_page(37, [], gaps=1))),
    ("unreported_gap", add_operations(make_page(19.95, [1, 2, 3]))),
    ("false_void", add_operations(make_page(15, [1], voided=True))),
    ("void_not_durable", combine_changes(change_row(4, voided=True), add_operations(
        make_grant(45, "d", 5, kind="void"), make_page(46, [5], after=4)))),
    ("minority_answered", combine_changes(add_operations(make_page(3, [])), lambda history: (
        history.faults.append(FaultInterval("fault", 2, 4, isolated_gateways=["gateway"]))))),
    ("minority_answered", lambda history: history.faults.append(
        FaultInterval("fault", 21, 22.5, isolated_gateways=["gateway"]))),
    ("malformed_reply", add_operations(make_operation("read", 5, "malformed"))),
    ("false_unknown_sale", add_operations(make_operation("read", 5, "unknown_sale"))),
    ("false_data_loss", add_operations(make_operation("read", 5, "data_loss"))),
    ("minority_answered", add_fault(isolated_gateways=["gateway"])),
    ("missed_deadline", add_operations(make_operation("read", 5, "unavailable", duration=3.1))),
    ("missed_deadline", add_operations(make_operation("read", 5, "lost"))),
]


def get_rules(history, options=CheckOptions()):
    return {violation.rule for violation in check_history(history, options)}


def test_valid_history_has_no_violation():
    assert check_history(make_history()) == []


@pytest.mark.parametrize("rule, mutate", MUTATIONS, ids=[rule for rule, _ in MUTATIONS])
def test_violation_is_reported(rule, mutate):
    history = make_history()
    mutate(history)
    assert rule in get_rules(history)


def test_every_rule_has_a_mutation_and_is_documented():
    sources = "".join(path.read_text() for path in Path(checks.__file__).parent.glob("*.py"))
    rules = set(re.findall(r'yield "(\w+)"', sources))
    assert rules == {rule for rule, _ in MUTATIONS}
    promises = Path(__file__).with_name("PROMISES.md").read_text()
    assert [rule for rule in rules if f"`{rule}`" not in promises] == []


def test_unconfirmed_seats_widen_the_upper_bound():
    history = make_history()
    history.operations.append(make_operation("read", 20, reply=make_summary(3, unconfirmed=2),
                                             duration=0.05))
    assert get_rules(history) == set()


@pytest.mark.parametrize("gateway, fault_end, expected_rules", [
    ("gateway", 44, set()), ("gateway", 42, {"late_alarm"}), ("other", 44, {"late_alarm"})])
def test_alarm_bound_starts_when_the_gateway_is_reachable(gateway, fault_end, expected_rules):
    history = make_history()
    history.operations.append(make_operation("subscribe", 1, duration=44))
    history.faults.append(FaultInterval("partition", 40, fault_end, unreachable_gateways=[gateway]))
    assert get_rules(history) == expected_rules


@pytest.mark.parametrize("kind, gateway, fault_start, expected_rules", [
    ("subscribe", "gateway", 6, set()), ("subscribe", "gateway", 2, {"missed_deadline"}),
    ("subscribe", "gateway", 8, {"missed_deadline"}), ("read", "gateway", 6, {"missed_deadline"}),
    ("subscribe", "other", 6, {"missed_deadline"})])
def test_only_a_partitioned_gateway_may_end_a_subscription(kind, gateway, fault_start,
                                                           expected_rules):
    history = make_history()
    history.operations.append(make_operation(kind, 6.5, "lost"))
    history.faults.append(
        FaultInterval("partition", fault_start, fault_start + 1, unreachable_gateways=[gateway]))
    assert get_rules(history) == expected_rules


@pytest.mark.parametrize("alarm_time, expected_rules", [(45, set()), (47, {"late_alarm"})])
def test_refused_subscription_does_not_restart_the_alarm_bound(alarm_time, expected_rules):
    history = make_history()
    history.operations += [make_operation("subscribe", start, "unavailable")
                           for start in range(41, alarm_time)]
    history.operations.append(make_operation("subscribe", alarm_time))
    history.faults.append(FaultInterval("partition", 40, 44, unreachable_gateways=["gateway"]))
    assert get_rules(history) == expected_rules


@pytest.mark.parametrize("has_all_faults", [True, False])
@pytest.mark.parametrize("fault_start", [20, 28, 29.5, 31])
def test_no_fault_excuses_a_seat_after_not_open(fault_start, has_all_faults):
    history = make_history()
    history.operations[2].outcome = "not_open"
    history.faults.append(FaultInterval("partition", fault_start, fault_start + 1))
    rules = get_rules(history, CheckOptions(has_all_faults=has_all_faults))
    assert rules - {"false_pause"} == {"refused_claim_applied"}


@pytest.mark.parametrize("mutate", [
    add_operations(make_operation("claim", 23, "not_open", "c")),
    add_operations(make_page(35, [1, 2, 3, 4], limit=4, next_after=4)),
    add_operations(make_page(35, [4], gaps=1), make_page(35, [], after=4, kind="export")),
    add_operations(make_page(19.99, [1]), make_page(19.99, [1, 2, 3])),
    add_operations(make_page(19.99, [1, 2], limit=2, next_after=2, delivery="unconfirmed")),
    add_pipeline(make_operation("void", 28, key="x"), make_operation("claim", 28, "voided", "x")),
    add_pipeline(make_operation("claim", 23, "not_open", "x"), make_operation("pause", 23)),
    add_operations(make_operation("claim", 28, "voided", "x"),
                   make_operation("void", 28.01, key="x"))])
def test_permitted_operations_are_accepted(mutate):
    history = make_history()
    mutate(history)
    assert check_history(history) == []


@pytest.mark.parametrize("protocol, is_reported", [("http", True), ("go", False)])
def test_only_a_library_can_discard_a_seat_of_a_voided_key(protocol, is_reported):
    history = make_history()
    history.operations[3] = replace(make_operation("claim", 40, "voided", "d"), protocol=protocol)
    assert ("unreported_gap" in get_rules(history)) == is_reported


@pytest.mark.parametrize("first_outcome, connection_id, expected_rules", [
    ("timeout", "first", set()), ("timeout", "other", {"missed_deadline"}),
    ("unavailable", "first", {"missed_deadline"})])
def test_restarted_gateway_owes_no_reply_on_a_broken_connection(first_outcome, connection_id,
                                                                expected_rules):
    history = make_history()
    history.faults.append(FaultInterval("power loss", 2, 3, failed_gateways=["gateway"]))
    history.operations += [
        replace(make_operation("read", 2.5, first_outcome, duration=2), connection_id="first"),
        replace(make_operation("read", 4, "timeout", duration=0.5), connection_id=connection_id)]
    assert get_rules(history) == expected_rules


def test_infinite_reply_bound_disables_only_the_deadline():
    history = make_history()
    for rule, mutate in MUTATIONS:
        if rule in ("missed_deadline", "lost_receipt"):
            mutate(history)
    assert get_rules(history, CheckOptions(reply_bound=math.inf)) == (
        get_rules(history) - {"missed_deadline"})
    assert {"missed_deadline", "lost_receipt"} <= get_rules(history)


def test_shared_sale_permits_unrecorded_keys():
    history = make_history()
    del history.operations[1]
    assert "unknown_key" in get_rules(history)
    assert get_rules(history, CheckOptions(is_complete=False)) == set()


def test_clock_error_excuses_only_reorderings_within_it():
    other_recorder = History([make_read(10.11, 0)])
    assert "read_too_low" in get_rules(merge_histories([make_history(), other_recorder], 0.001))
    assert get_rules(merge_histories([make_history(), other_recorder], 0.01)) == set()


def test_history_file_round_trip(tmp_path):
    history = make_history()
    history.faults.append(FaultInterval("kill", 1.0, failed_gateways=["gateway"]))
    history.write_file(tmp_path / "history.jsonl")
    assert read_history(tmp_path / "history.jsonl") == history
