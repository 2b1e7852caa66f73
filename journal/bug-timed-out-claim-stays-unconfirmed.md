# A timed-out claim stayed in `count` after a shard failover (partly fixed)

**Found by** an independent model-run test of the clients under faults.

**Symptom.** With the root paused, a claim got 503. Its shard's leader then crashed, and the root returned. The seat stayed unconfirmed and in `count`, although no gateway had failed.

**Cause.** A new leader assumed that its predecessors might have delivered every key in its log.

**Fix.** A reply follows the commit of its block, so no predecessor has delivered a key whose block the new leader logs. Such a key becomes a gap unless a resent claim
waits for it. Releases before 0.5.0 replied earlier, so the first leader after an upgrade keeps the former assumption.

**What remains.** Let the block be committed, and the leader crash. In execution A it has answered one copy of the claim, whose gateway reports that the client left. In B it has also
answered a second copy, whose gateway wrote the reply and crashed. The survivors have the same inputs, so the seat stays unconfirmed. Logging every delivery before its reply would separate
the two, at a commit for each retry; that was not built. Nor would it tell whether a logged delivery had left the leader, but
that delivery's gateway could. So this is no proof of impossibility. The guarantees allow such a seat if its client has left, but not if its request has only timed out, and that case is open.

**Cost.** A claim that is resent only after its block is logged waits for two more commits, of the gap and its revocation.

**Tests.** `LateReceiptTest.NextShardLeaderMakesAGapOfAClaimThatHasTimedOut` and `InheritedKeyTest`. `test_seat_of_a_timed_out_claim_becomes_a_gap_after_a_failover` shows the open case,
in 20 of 20 runs, and is expected to fail.
