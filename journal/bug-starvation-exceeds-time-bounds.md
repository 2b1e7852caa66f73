# CPU starvation exceeds the time bounds (open)

**Found by** the fault tests ([starved-gateway.md](starved-gateway.md)).

**Symptom.** Alarms took 2.6 s and replies 4.7 s, and the test of severe starvation then lost its bounds. On a quiet machine, the bounds held in four runs with every node on one core
beside 32 or 64 busy processes. They failed beside 128, and in three of three runs at a similar share by niceness.

**Cause.** Alarms and deadlines wait for the event loop, which does not serve them before new input.

**Fix.** No fix was attempted.

**Test.** `test_severely_starved_cluster_keeps_its_time_bounds` in `tests/faults/test_known_issues.py`.
