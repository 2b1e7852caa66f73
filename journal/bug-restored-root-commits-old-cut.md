# A restored root issued a seat twice through a cut that it had never committed

**Found by** a sweep of the simulator: seed 893 of `loss` with five replicas, at 5f7761d.

**Symptom.** Two keys on different shards got seat 1, although the root had detected its loss.

**Cause.** A root leader that was cut off had logged a cut that gave the seat to one shard. Its successor committed another, for another shard. The root then lost most of its disks,
the old leader's log was the longest, and its cut was committed after all. Such a log is no prefix of the lost one, which the detection had assumed in two places:

1. A `JoinReply` carried the blocks that the shard lacked, before the other shards had joined and revealed the loss, and also afterwards.
2. A loss stopped only the unfinished sales. The old cut can be the one that sells out.

**Fix.** Until its log is verified, the root withholds every block that a shard lacks. No client has seen such a block, since a shard logs it first. After a loss it sends none, and stops
their sales. It also stops a finished sale of which a shard has more seats or offers than it knows. Offers wait until the command that stops the sales is applied.

**The first fix was incomplete.** In seed 11776 of `loss`, the old cuts had served every shard at least as far as the lost ones, but with other seats. No length revealed a loss, and the root released
its blocks. A shard now compares the seats of each block that overlaps its own, and its `LossReport` precedes the confirmation of its join. The root then stops that sale and sends none of its blocks.
The log names the shard as the group that lost commits, although it was the root.

**Rejected.** Delaying the whole `JoinReply` would stop a shard's answers to winners for as long as another shard is down.

**Cost.** After a restart of the root, claims that were in flight wait until every shard has joined, as new ones already did. After a loss, a sale that had just sold out stops
if a shard had not received its last block yet.

**Not covered.** The root publishes its sales while it checks. A node that has not seen a later version can therefore briefly show the sell-out of the old cut, before the sale stops. In seed 43417 of `loss`, a winner then got `sold_out`. A shard now refuses no key that has a block, and serves no
filter that omits one (`FilterServerTest.RefusesNoWinnerBeyondTheFinalLengthOfARestoredRoot`), but the state and the alarm can still show.
If only differing seats stopped the sale, a shard that joins later still gets the old cut's block, so the stopped sale's export can list a seat that no claim was granted.
`RestoredRoot.UncommittedSellOutRaisesNoAlarm` shows the alarm, as an expected failure. Holding the alarm until the log is verified would withhold every true one while a shard is down
after a restart of the root, and so break a promise under tolerated faults to keep one under a loss of two disks.

**Test.** The simulator's `check_diverged_root`, which failed in 9 of 60 `none` seeds, and the mutations `unverified_root_sends_blocks` and `block_seats_not_compared`. The `loss` mode now also makes the root diverge, which failed in 2 of 4,000 seeds.
