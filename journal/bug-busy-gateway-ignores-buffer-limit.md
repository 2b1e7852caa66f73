# A busy gateway does not enforce its buffer limit (open)

**Found by** an independent model-run test of the APIs under memory limits.

**Symptom.** Beside one connection that sent without a pause, concurrent uploads of 1 MB ended a gateway.

**Cause,** from reading the code. Each input above the limit sets the eviction timer again, so it never fires.

**Possible fix,** not tried. Leave a pending eviction timer unchanged.

**Test.** `test_busy_gateway_survives_incomplete_large_commands` in `tests/cluster/test_gateway_memory.py` is an expected failure, and passes without its trigger.
A gateway with a limit of 256 MiB exits.
