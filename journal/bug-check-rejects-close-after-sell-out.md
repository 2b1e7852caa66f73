# `check` rejected the close of a sold-out sale with holds

**Found by** an independent model-run test of the load tools.

**Symptom.** Each read after that close was a `read_inconsistent`, although the cluster was right.

**Cause.** A read's record said only whether its state was `sold_out`, which the checker required after the alarm.

**Fix.** The record also has `closed`, which is valid after the alarm if the sale has holds and is closed.

**Cost.** None.

**Test.** `CheckerTest.AcceptsClosedStateAfterAlarmOnlyWithHolds`.
