# Expired offers exhausted a shard's memory

**Found by** an independent model-run test of storage and memory limits.

**Symptom.** Under a limit of 1 GiB, 2 million seats and 10 million positions were admitted below the budget. As they expired, the replicas exited, also after restarts.

**Cause.** A position grew from 17 to 85 bytes with its offer and its return, and admission counted only the present usage.

**Fix.** Admission counts what a ledger can become, and the ledger is smaller.

- `LedgerMemory` derives from the stored state an upper bound on its growth without a new key. Each replica adds that *reservation* to its measured memory. It needs no log entry, so it also holds after a restart or an upgrade.
- One batch can reserve 55 MB, far more than a sample every 100 ms can follow. The leader therefore charges each claim against the rest of its budget before it logs it. When that is used up, new keys get `overloaded` until the next measurement.
- Followers report the rest of their budgets. The leader uses a quarter of the lowest in each interval, because the reports are late.
- A reservation is not resident, so the machine's free memory does not show those of the host's other replicas. Each replica assumes that they equal its own.
- Offers and returns are stored as runs of up to 32 (`NumberRuns`), and the index of offers by seat is a `SortedArray` instead of a `std::set`.

With 5 million seats and 10 million positions in claims of 1,000, one run each, `memory_used_bytes` in MiB:

| | After admission | After every expiry |
|-|-|-|
| Before | 234 | 993 |
| After | 576 | 226 |

**Failed attempt.** The leader logs a claim without looking its key up, so retries were charged too. A repeated batch whose first keys were retries used up the
headroom each time, and its new keys got `overloaded` for ever. Below half of the headroom, the leader now looks keys up first.

**Rejected.** Allocating the reservation would make it visible to other processes, but a directory that an earlier release had overcommitted could not open.

**Cost.** The reservation assumes that no two offered seats are consecutive: 55 bytes for a position, where large claims end with about 15. A budget therefore admits about a third of the
positions that it did. Finding an offer is a binary search instead of an array access.

**Remains.** A replica that is down or lagging reports no headroom. If its limit is lower than its peers', it may be unable to catch up.

**Tests.** `test_waitlist_is_refused_before_its_offers_exceed_the_budget` in `tests/cluster/test_ledger_memory.py`, `test_expired_offers_fit_into_memory` in `test_replica_memory.py`,
and `LedgerMemoryTest.GrowsByNoMoreThanItsReservation`.
