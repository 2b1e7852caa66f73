# After an upgrade, received seats got `no_seat` and became gaps

**Found by** an independent model-run test of the [fix for a restored root's old cut](bug-restored-root-commits-old-cut.md), which had caused it.

**Symptom.** 0.4.0 was stopped under load, and one shard of 0.5.0 started late. Until then, lookups denied seats that clients had received. After a change of leader, two of those became gaps.

**Cause.** The root withholds unlogged blocks, and a new leader makes gaps of their keys, because no client can have seen them. That is false for the keys of an earlier release, which replied before it logged a block.

**Fix.** `TrackChanges` stores the ledger's length at the upgrade. Those keys count as possibly delivered, and the `Join` names them, so the root sends their blocks at once.

**Rejected.** Letting lookups wait for the block would have left confirmations and releases with `no_seat`.

**Cost.** A root that is restored during an upgrade can still send those blocks from an uncommitted cut. One more field in the `Join` and in a ledger's snapshot.

**Test.** `InheritedKeyTest.StaysUnconfirmedInTheSecondTermAfterAnUpgrade` and `JoinNamesTheKeysWhoseSeatsAnEarlierReleaseMayHaveShown`. `WithheldBlocksTest` covers the root's part.
