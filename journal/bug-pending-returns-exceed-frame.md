# Bug: the pending returns of many sales exceeded a frame

**Found by** an independent model-run test of holds. It released 4,100 seats in each of 4,200 sales while the shard was cut off from the root.

**Symptom.** Each leader of the shard aborted at the assertion on the frame size as soon as it joined the root.

**Cause.** As [with offers](bug-pending-offers-exceed-frame.md): each sale had its own window of 4,096 returns, and all left in one frame.

**Fix.** The shard's end of a session has the same `SessionWindow`, which also bounds what one shard adds to a `TransferCommand`. While that command waits for a root leader's checks,
each new session repeats its returns, so the root merges the reports of one stream. It never splits the command: a seat could then go to a position that a later report vacates.

**Cost.** The same as for offers.

**Stopped data.** 0.3.0 ran the case until eight shard leaders had aborted. On those directories this release granted a seat after 2.3 s, and each of the 4,200 sales had its 4,100 granted
and released seats.

**Tests.** `SizeLimitsTest.SendsThePendingReturnsOfManySalesWithinAWindow`, which restarts a cluster with unreported returns; `size_returns_ignore_window.patch`.
