# Winners hear after the alarm (open)

**Found by** an independent model-run check of 800 gateways at 3 million attempts/s on a slow machine.

**Symptom.** 5,952 winners got their replies after the alarm. Every seat was correct.

**Cause.** The root waits 500 ms for the winners' receipts, and the granted p99 of a similar run was 642 ms. One gateway that is paused for 1 s shows the same.

**Fix.** None was attempted. The root cannot tell a slow gateway from a dead one, so some wait must end before the alarm's 2 s. A longer wait would narrow the case, but it takes that time
from failovers and from [starved nodes](bug-starvation-exceeds-time-bounds.md).

**Test.** `test_winner_at_a_slow_gateway_hears_before_the_alarm`, an expected failure. The run with 800 gateways was not repeated.
