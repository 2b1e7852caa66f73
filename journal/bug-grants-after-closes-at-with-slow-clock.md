# With one clock behind, a stalled root granted seats after closes_at

**Found by** an independent model-run test, with one root clock 5 s behind and all root replicas paused across `closes_at`.

**Symptom.** In 2 of 10 rounds, claims that started 0.5 s after `closes_at` got seats.

**Cause.** A [deferred report](bug-grants-after-closes-at.md) waited only for a ReadIndex, which takes the leader and one follower. If one of those had
the slow clock, the cut preceded the reply that would have confirmed the close.

**Fix.** While the upper bounds of a majority's clocks have reached the scheduled time and the readings have not, a report waits for up to 250 ms after its arrival.
A replica that answers later counts as down.

**Cost.** While one replica is down and another's slow clock delays an opening or closing, the claims of all sales take 250 ms longer.

**Test.** `test_close_waits_for_the_third_clock_if_the_leader_is_behind`.
