# Holds expired while an overload refused their confirmations

**Found by** an independent model-run test of overload, in which another sale offered ten times a shard's capacity.

**Symptom.** 41 to 59 of 200 holds expired while every attempt to confirm them got `overloaded`.

**Cause.** Confirmations shared the lane of claims, and so their quota, their queue and their share of refusals. The lookup that an
offer's customer needs for its `expires_at` did too. The service clock knew nothing of refusals.

**Fix.** Each shard has a third lane for confirmations and for the lookups of sales with holds. It has its own demand and a quota of the
same size as that of claims. While both lanes have a backlog, the leader starts equally many requests of each. A flood of claims therefore
refuses no confirmation, and need not stop the clock.

Service time is *degraded* while the demand of the new lane exceeds its window, or a gateway reports that it leaves connections unread. A sale
withholds degraded time from its timers. Anyone with a client token can cause it without end, and then "no lost time" and "every hold
expires" contradict each other. So a sale withholds at most `hold_seconds`, and regains one second of that for each normal second. A hold
lasts twice its time under an endless flood of confirmations.

**Why some limit is needed.** The manual had promised that a hold lasts `hold_seconds` in which its customer can act. It had also listed the times that do not count, without overload, and
promised the expiry a few tenths of a second after the rest. A shard's rate is finite and its clients' is not, and only the shard can tell a valid confirmation from an invalid one, so a large enough
flood makes the cluster refuse valid ones. The first promise then forbids the expiry while the flood lasts, and the second requires it. Keeping only the first would let one client token keep every unpaid seat from the waitlist for good.

**A further bug,** found by the simulator's flood of invalid confirmations: that of an unknown key was logged after its barrier. `LogMeter`
did not attribute those entries to any request, so the log's queue had no bound. Commits took 4 s, which is an outage for every sale, and nothing
expired. Such a confirmation is now answered after a ReadIndex, without an entry.

**Rejected by reasoning.**

| Option | Why |
|-|-|
| Stop the clock during any overload | A flood of claims would defer expiry forever |
| Admit confirmations beyond the limit of the shared lane | They would still wait behind 500 ms of claims, and combiners and leaders trim whole runs |
| A second lane with the gateway's share of the claims' quota | That share follows the demand for claims, so both lanes would refuse the same fraction |
| Strict priority for confirmations | Invalid confirmations would starve every sale |
| Count degraded time at half speed | It needs no state, but a hold with 3 s left would not survive an overload of 10 s |
| An exact limit for each timer | It needs a second deadline per timer in the log and the snapshot |

**Limit.** The withheld amount is the leader's own state, so each new leader can withhold one more `hold_seconds`.

**Cost.** The wire format changes: lanes are numbered anew, a downward frame has 11 more bytes per shard, and an upward frame 10 more.
With both lanes saturated, a node holds up to twice as many requests, and they wait twice as long.

**Tests.** `cluster_simulation --mode expiry`, with the faults `claim_flood`, `confirmation_flood`, `unknown_key_flood` and `throttling_gateway`. `RunOrderTest`,
`TimerSchedulerTest`, and the mutations `expiry_shared_lane`, `expiry_ignores_overload`, `expiry_ignores_throttling` and `expiry_withheld_forever`.
