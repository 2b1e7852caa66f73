# A timed-out claim stayed in `count` after a shard failover

**Found by** an independent model-run test of the clients under faults.

**Symptom.** With the root paused, a claim got 503. Its shard's leader then crashed, and the root returned. The seat stayed unconfirmed and in `count`, although no gateway had failed.

**Cause.** A new leader assumed that its predecessors might have delivered every key in its log.

**Fix.** A reply follows the commit of its block, so no predecessor has delivered a key whose block the new leader logs. Such a key becomes a gap unless a resent claim
waits for it. Releases before 0.5.0 replied earlier, so the first leader after an upgrade keeps the former assumption.

**What remained.** A seat whose block an earlier leader had committed still stayed unconfirmed. [Logged attempts](gaps-after-lost-answers.md) decide that case.

**Cost.** A claim that is resent only after its block is logged waits for two more commits, of the gap and its revocation.

**Tests.** `LateReceiptTest.NextShardLeaderMakesAGapOfAClaimThatHasTimedOut` and `InheritedKeyTest`.
