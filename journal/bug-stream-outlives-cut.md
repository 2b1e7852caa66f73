# A cut-off gateway kept its streams for 4.5 s

**Found by** an independent model-run test of the tree, on real processes.

**Symptom.** A gateway that was cut off from the root ended its event streams after up to 4.5 s instead of 3 s, if it had stalled earlier or other clients kept subscribing.

**Cause.** `RootMonitor` compared the time since the last confirmation with its limit only when a probe failed. A probe that failed slightly early, as it does after a stall or when it
shares another request's round trip, postponed the comparison by a whole further probe.

**Fix.** A timer of its own expires 1.9 s after the start of the first unanswered probe. It costs nothing.

**Test.** `RootMonitorTest.StreamEndsWhileTheFirstProbeIsPending`.
