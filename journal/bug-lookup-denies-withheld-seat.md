# A lookup after the alarm denied a seat

**Found by** an independent model-run test of recorded histories.

**Symptom.** A shard failed before it had logged a sale's last block, and the root restarted while another shard was down. Winners got `no_seat` 6 s after the alarm and had seats later. Keys that had never claimed got `final: false`.

**Cause.** [An unverified root withholds blocks](bug-restored-root-commits-old-cut.md), but lookups, confirmations and releases still assumed that a barrier brings every committed one.

**Fix.** While a sold-out or closed sale lacks its last block, a shard answers those requests for keys without a seat with `unavailable`. Claims already waited in that state.

**The first fix was incomplete.** A second independent test found that a sale with a waitlist is not sealed at its last seat, and so has no final lengths. After the last seat, a lookup of a stored key now waits for its block.

**Not covered.** Before the last seat, such a key gets a `no_seat` that is not final, like any claim in flight. So do confirmations and releases while waitlist positions remain.

**Rejected.** Letting every such request wait: the block stays withheld for as long as the other shard is down, and the client retries anyway.

**Cost.** Those requests fail until every shard has joined the restarted root. A lookup of a key whose position is in flight waits for it.
While the block is withheld, such lookups occupy the window that they share with confirmations: at 38,000 a second, 14 and 22 of 100 confirmations got 429.

**Test.** `RequestServerTest.SealedSaleDeniesNoSeatBeforeItsLastBlock` and `RequestServerTest.LookupOfAStoredKeyWaitsForItsBlockAfterTheLastSeat`.
