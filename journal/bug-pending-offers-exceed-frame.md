# Bug: the pending offers of many sales exceeded a frame

**Found by** an independent model-run test of holds. It added 4,100 seats to each of 1,400 sold-out sales while a shard was cut off, and
without a fault to 2,000 sales in one pipeline.

**Symptom.** The root's leader aborted at the assertion on the frame size, and so did each next one when the shard joined it.

**Cause.** Each sale had its own window of 4,096 assignments, which is 49 KB, and all of a link's messages leave in one frame. Seats that return
by expiry take the same path.

**Fix.** `SessionWindow` limits the items in flight over all sales to 32,768 plus one run, and serves the waiting sales round-robin. Acknowledgements never wait for it,
so the two directions cannot block each other. A deleted or failed sale leaves the window, because nobody acknowledges its items. The root
therefore no longer sends the assignments of a failed sale.

**Not done.** A link's messages still leave in one frame. Splitting them is no fix by itself, since the shard would queue 490 MB for 10,000 sales, and the directory could then
overtake a tick or a block. The other messages are bounded by the claims that wait, about 30 MB of blocks at most, or by the reads of the seconds that a blocked connection lives. That is an estimate, not a checked limit.

**Cost.** With more than eight sales at their own window, a sale's offer waits for one run of each sale before it. A shard applies 4,096 assignments
per commit anyway.

**Stopped data.** 0.3.0 ran the first case until six root leaders had aborted. On those directories this release granted a seat after 0.6 s. Within 7.2 s
each of the 1,400 sales had its 100 held and 4,100 offered seats. The directories differ from others only by their unsent assignments, so the test restarts a cluster with that state.

**Tests.** `SizeLimitsTest.SendsThePendingOffersOfManySalesWithinAWindow` and `SessionWindowTest`; `size_offers_ignore_window.patch`.
Some seeds of the simulation scale the window down to one item, which tests its liveness but not its bound.
