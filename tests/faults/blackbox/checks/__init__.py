"""Checks a history against the promises. PROMISES.md maps each promise to its rules."""

from collections import defaultdict

from ..history import History, Operation
from .alarm import check_alarm
from .availability import check_availability
from .claims import check_claims
from .control import check_control
from .pages import check_pages
from .reads import check_reads
from .sale_history import CheckOptions, SaleHistory, Violation
from .seats import check_seats

__all__ = ["CheckOptions", "Violation", "check_history", "format_violations", "split_by_sale"]

_CHECKS = (check_claims, check_seats, check_alarm, check_reads, check_pages, check_control,
           check_availability)


def split_by_sale(history: History, options: CheckOptions) -> list[SaleHistory]:
    """Precondition: history.ledgers has every sale that an operation names."""
    operations: dict[str, list[Operation]] = defaultdict(list)
    for operation in history.operations:
        if operation.outcome != "not_sent":
            operations[operation.sale].append(operation)
    return [SaleHistory(operations[sale], history.ledgers[sale], history.faults, options)
            for sale in sorted({*operations, *history.ledgers})]


def check_history(history: History, options: CheckOptions = CheckOptions()) -> list[Violation]:
    return [Violation(sale.name, rule, evidence) for sale in split_by_sale(history, options)
            for check in _CHECKS for rule, evidence in check(sale)]


def format_violations(violations: list[Violation], examples_per_rule: int = 2) -> str:
    by_rule: dict[str, list[Violation]] = defaultdict(list)
    for violation in violations:
        by_rule[violation.rule].append(violation)
    lines = []
    for rule, group in by_rule.items():
        lines.append(f"{rule}: {len(group)} violations")
        lines += [f"  sale {entry.sale}: {entry.evidence}" for entry in group[:examples_per_rule]]
    return "\n".join(lines)
