# A stalled root granted seats after closes_at

**Found by** an independent model-run test of the tree, with the root paused across `closes_at`.

**Symptom.** Claims that started up to 3 s after `closes_at` got seats.

**Cause.** A close needs recent readings of a majority's clocks. After a pause the leader had none, asked for them, and meanwhile proposed the cut.

**Fix.** While any scheduled time can have passed, by the leader's clock or by the upper bounds of its followers', each report of keys or returned seats waits
for a ReadIndex that starts after its arrival. The replies carry the clocks, so a due close is proposed before the cut or the offer.

**Rejected.** Holding the cuts until the close is confirmed would stop every sale while one replica is down and another clock is behind.

**Cost.** One more round trip within the root for the claims that arrive around `opens_at` or `closes_at`, and for every claim while the leader's clock is
wrongly past a scheduled time.

**Test.** `test_root_that_pauses_across_closes_at_grants_no_later_claim`. The simulator's `check_closing_time` failed 1 of 10,000 seeds without the fix.
