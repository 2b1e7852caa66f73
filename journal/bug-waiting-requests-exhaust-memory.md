# Waiting requests exhaust a gateway's memory (open)

**Found by** an independent model-run test of the APIs under memory limits.

**Symptom.** While the root was paused for 3 s, 64 connections that each pipelined a read and 16,000 claims ended a gateway.

**Cause,** from reading the code. `RequestDispatcher` counts its deferred requests toward no memory limit.

**Possible fix,** not tried. Count them as buffers, and stop reading at the limit.

**Test.** `test_gateway_survives_claims_that_wait_for_a_stalled_root` in `tests/cluster/test_gateway_memory.py` is an expected failure, and passes without its trigger.
A gateway with a limit of 256 MiB exits.
