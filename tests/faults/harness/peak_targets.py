"""The bounds that peak.py sets on the report of `tallytree load`."""

import re

MIN_RATE_FRACTION = 0.9
# No failover may delay a claim, with its retries, for longer than the deadline of one request.
MAX_STALL_SECONDS = 2.0


def list_missed_targets(report: str, overload_seconds: float = 0.0) -> list[str]:
    """`overload_seconds` is the time for which the shards were deprived of CPU time."""
    rates = re.search(r"^rate +(\d+)/s achieved of (\d+)/s offered", report, re.MULTILINE)
    stall = re.search(r"^stall +(\S+) ms$", report, re.MULTILINE)
    if not rates or not stall:
        return ["the report has no rate or no stall"]
    misses = []
    # After an overload, an attempt in flight can still reach its deadline before the next starts.
    max_stall_seconds = overload_seconds + MAX_STALL_SECONDS * (2 if overload_seconds else 1)
    if float(stall[1]) > 1000 * max_stall_seconds:
        misses.append(f"the stall was {stall[1]} ms, expected at most {max_stall_seconds} s")
    if not overload_seconds and int(rates[1]) < MIN_RATE_FRACTION * int(rates[2]):
        misses.append(f"{rates[1]} claims/s were answered, expected at least "
                      f"{MIN_RATE_FRACTION:.0%} of {rates[2]}")
    return misses
