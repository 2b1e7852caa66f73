# A shard forgot its latest confirmations and voids

Fixed, except for the changes of a root outage, which no protocol can detect.

**Found by** a model's review of the documented limits and of the simulator's `has_lost_data` exemptions in `hold_checker.cpp`.

**Symptom.** After a shard's disks were restored from a copy, a confirmed key read `held` and a voided key had its seat. The sale did not stop with `data_loss`.

**Cause.** `JoinReply` let a shard compare its keys, blocks, returns and assignments with the root's. The root stored nothing about a confirmation, or about a void
that returns no seat, and the reply to a release preceded the root's commit of its return.

## Fix

A *change* is a void or a new `HoldStatus`, so it also covers releases, expiries and offers.

- Each ledger's `ChangeHistory` has the last entry with a change of each term. By Raft's log matching, a shard that has an entry has all earlier ones.
- `ChangeReporter` sends the last entry of each changed ledger to the root, in one report per flush. It delays every answer that can show a change until the root has committed
  the reports so far: confirmations, releases, voids, lookups, pages, and the refusals `voided`, `released` and `expired`.
- `JoinReply` returns those entries. A leader that lacks one reports a loss after a ReadIndex, as for keys, and reports the entries that the root lacks.
- The change is applied before the wait, so no hold expires because of it.
- Once a report is 350 ms old, no answer waits until the root acknowledges one. An outage thus delays only its first replies.
- `TrackChanges` enables a ledger's history. Without it, a replica that replays an earlier release's log would have entries that one with a snapshot lacks, and a failover
  between them would report a loss.

An independent model-run test then found two gaps:

- The changes of an earlier release stayed unknown to the root until the ledger's next one. `TrackChanges` now counts as a change of a ledger with voids or holds.
- A root that was restored together with the shard left no evidence, because a `ChangeCommand` raises no `Watermark`. An empty cut now precedes it, so every running node
  that has seen the answer reveals the loss. The root omits that cut while it checks its log, where it could conceal a lost one. Like every loss of the root, this stops only unfinished sales.

The counts of a read do not wait, so they can include a change whose reply still does.

## Rejected

- A count alone misses a loss if a stale leader commits as many other changes. A checksum needs every prefix that the root has not acknowledged, and work for each key.
- One history for the whole shard would grow with every term forever. A ledger's is deleted with its sale.
- Computing an answer after the wait: a release that preceded its key's block would then see the seat, and succeed without an effect.
- A `Barrier`: the root logs nothing for it.

## Cost

A confirmation, release or void waits for one more commit, the root's. While a shard has changes in flight, its lookups and pages do too. The root logs two small entries for each report,
which leaves in the link's paced frames. For each key a shard sets one flag and queues the answer; consecutive answers share one element.

In [three runs against the parent commit](benchmarks-0.5.0.md#the-detection-of-lost-confirmations-and-voids) with 3 million claims and confirmations a second, the median p50 of a confirmation rose from 17 to 20 ms.
The median goodput was 2.93 instead of 2.95 million/s. Both differences are within the spread, and the generator missed its schedule in five of the six runs. One run of the fix was overloaded, and none of the parent.
The on-sale still answers 3.03 million attempts/s, with no node above 12,400 messages/s.

## The case that no protocol can detect

Confirmations continue without a root leader. Consider two executions in which the root is down from time T, when the shard's disks are copied:

1. The shard commits and acknowledges a confirmation. Every process stops, the shard's disks are restored from the copy, and every process starts.
2. No confirmation is sent. Every process stops at T and starts at the same time as in 1.

Every disk and process has the same state in both. The second loses no disk, so it must not report `data_loss`; therefore the first cannot. A shard cannot tell a slow root from one that is down.
Releases continue without a root leader too, so the same pair refutes the earlier promise that loss detection covers every return.

## Tests

`RestoredShardTest`, `ChangeReporterTest`, and `test_shard_that_loses_a_confirmation_or_void_stops_the_sale`. `test_shard_that_loses_a_confirmation_of_a_root_outage_stops_the_sale` shows the
undetectable case, and is expected to fail.

The simulator's `loss` mode now also restores a shard's disks from a recent copy, and looks the keys up afterwards. It requires that statuses and voids are final unless a shard has answered
without the root, which excuses about 4% of the seeds. The mutations are `change_not_compared` and `change_reply_precedes_root`.
