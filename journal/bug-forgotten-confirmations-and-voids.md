# A shard forgets its latest confirmations and voids

Open. The design below is neither implemented nor tested.

**Found by** a model's review of the documented limits and of the simulator's `has_lost_data` exemptions in `hold_checker.cpp`.

**Symptom.** After a shard's disks are restored from a copy, a confirmed key reads `held` and a voided key has its seat. The sale does not stop with `data_loss`.

**Cause.** `JoinReply` lets a shard compare its keys, blocks, returns and assignments with the root's. The root stores nothing about a confirmation, or about a void
that returns no seat.

## The case that no protocol can detect

Confirmations continue without a root leader. Consider two executions in which the root is down from time T, when the shard's disks are copied:

1. The shard commits and acknowledges a confirmation. Every process stops, the shard's disks are restored from the copy, and every process starts.
2. No confirmation is sent. Every process stops at T and starts at the same time as in 1.

Every disk and process has the same state in both. The second loses no disk, so it must not report `data_loss`; therefore the first cannot.

## Design for the other cases

The root commits a count and checksum of each ledger's confirmations and voids before the shard replies, and returns them in `JoinReply`. From reading the code:

- `HoldCounts` cannot serve as the count, because a void lowers the number of confirmed seats. The ledger needs a monotonic count in its snapshot.
- A count alone misses a loss if the restored shard commits as many other changes. A checksum needs the prefixes that the root has not acknowledged.
- Lookups, pages and repeated requests also reveal a confirmation or void, so they must wait as `HoldServer::answer_changes` and `SaleServer::answer_void` do.
- `RootSession::is_established` stays true until the root's leader or connection changes. The wait therefore needs a timeout, and a confirmation that is
  answered after that timeout remains undetectable until the root commits its count.
- A `Barrier` is no substitute: the root logs nothing for it.

## Tests

Both are in `tests/cluster/test_lost_commits.py` and expected to fail: `test_shard_that_loses_a_confirmation_or_void_stops_the_sale` shows the fixable case, and
`test_shard_that_loses_a_confirmation_of_a_root_outage_stops_the_sale` the undetectable one.
