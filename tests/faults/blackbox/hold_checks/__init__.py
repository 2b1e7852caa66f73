"""Checks the history of one sale with holds against docs/holds.md."""

from ..checks import CheckOptions, Violation, check_history
from ..history import History
from .first_grants import project_first_grants
from .hold_history import HoldHistory, HoldLedger, fetch_hold_ledger
from .keys import check_keys
from .transfers import check_transfers

__all__ = ["HoldLedger", "check_hold_history", "fetch_hold_ledger"]


def check_hold_history(history: History, ledger: HoldLedger,
                       options: CheckOptions = CheckOptions()) -> list[Violation]:
    """Preconditions: `hold_seconds` never changed, and no hold or offer is open in `ledger`."""
    sale = HoldHistory(history, ledger)
    return [*check_history(project_first_grants(history, ledger), options),
            *(Violation(ledger.summary["sale"], rule, evidence)
              for check in (check_keys, check_transfers) for rule, evidence in check(sale))]
