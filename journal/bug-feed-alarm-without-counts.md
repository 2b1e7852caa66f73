# The feed's alarm lacked its counts

**Found by** an independent model-run test of recorded histories under faults.

**Symptom.** If a sell-out and the deletion reached a gateway together, `sold_out` had no `capacity` and `remaining`.

**Cause.** The record's state decided whether an event has counts, not the event's.

**Fix.** The event's state decides. Only if 256 further deletions precede the update does the root no longer know the capacity.

**Cost.** None.

**Test.** `LiveFeedTest.AlarmThatArrivesWithTheDeletionHasItsCounts`.
