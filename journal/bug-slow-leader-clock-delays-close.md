# A leader whose clock was slightly behind delayed the schedule

**Found by** an independent model-run test of holds and the waitlist, with shifted clocks.

**Symptom.** With the root leader's clock 0.9 s behind, sales opened and closed 0.9 s late.

**Cause.** The leader keeps its own clock for `granted_at` while that is within 1 s of the median. The same estimate started the schedule and capped the
confirmed time.

**Fix.** The schedule wakes by the median, and the confirmed time is that of the majority alone.

**Cost.** With such a clock, a first seat's `granted_at` can precede `opens_at` by up to the clock's error.

**Test.** `test_slow_leader_clock_does_not_delay_the_close`, and `GroupClockTest`.
