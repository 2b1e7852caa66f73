# A lookup after the alarm denied a seat

**Found by** an independent model-run test of recorded histories.

**Symptom.** A shard failed before it had logged a sale's last block, and the root restarted while another shard was down. Winners got `no_seat` 6 s after the alarm and had seats later. Keys that had never claimed got `final: false`.

**Cause.** [An unverified root withholds blocks](bug-restored-root-commits-old-cut.md), but lookups, confirmations and releases still assumed that a barrier brings every committed one.

**Fix.** While a sold-out or closed sale lacks its last block, a shard answers those requests for keys without a seat with `unavailable`. Claims already waited in that state.

**Rejected.** Waiting for the block: it stays withheld for as long as the other shard is down, and the client retries anyway.

**Cost.** Those requests fail until every shard has joined the restarted root.

**Test.** `RequestServerTest.SealedSaleDeniesNoSeatBeforeItsLastBlock`.
