# Holds expired while their shard's disks stalled

**Found by** an independent model-run test of holds, which froze the file system of a shard's three replicas for 12 s.

**Symptom.** 19 of 20 holds of 8 s expired although their customers kept confirming.

**Cause.** The evidence for service time was a ReadIndex and a Barrier. Neither writes to a disk, so the stall counted. Confirmations
timed out in the leader's backlog, and the first entry after the stall logged all of its time.

**Fix.** While timers run, a leader proposes an entry without an effect every 100 ms (`CommitProber`), and time counts only up to the
latest commit of one.

| Observation | That time is |
|-|-|
| No probe commits for 1.9 s, the request timeout | An outage, from the last commit on. It never counts |
| A probe takes longer than 250 ms plus twice the least latency of the last 20 | Degraded: [withheld up to a limit](bug-holds-expire-during-overload.md) |
| Otherwise | Counted |

**Rejected by reasoning.**

| Option | Why |
|-|-|
| Wait only for the entries that exist anyway | An idle shard writes once per 1% of `hold_seconds`, so up to 6 s of each stall would count for a hold of 10 minutes |
| Treat every commit above 250 ms as an outage | A disk that always needs 300 ms would defer expiry forever |
| One probe at a time | Under group commit its answers are two syncs apart, so syncs of 1 s would look like an outage |

**Cost.** While a shard has a running hold or offer, each replica makes at least 10 syncs of 4 KiB per second. An expiry is up to 100 ms later.

**Tests.** `cluster_simulation --mode expiry`, with the faults `disk_stall`, `short_disk_stalls` and `slow_disks`; the first two fail
without the fix. `CommitProberTest`, and the mutations `expiry_ignores_commits` and `expiry_ignores_slow_commits`.
