# Some checks are weaker than their promise (open)

**Found by** a model-run comparison of the tests with the documents.

**Symptom.** `missed_deadline` allows 3 s for a deadline of 2 s, the simulator allows `granted_at` an error of 10 minutes, `peak.py` bounds neither goodput nor stall,
and nine mutations survive with five replicas.

**Cause.** The first two tolerances cover delays that the checkers cannot observe: queueing before the gateway, and injected clock jumps.

**Fix.** No fix was attempted.

**Test.** `test_checker_reports_a_reply_after_the_deadline` in `tests/faults/test_known_issues.py` shows the first. The others have none.
