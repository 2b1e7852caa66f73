# Closed subscribers keep their memory (open)

**Found by** an independent model-run test of the APIs under memory limits.

**Symptom.** 20 connections with 10,000 channels each closed, and the gateway did not return their memory.

**Cause,** from reading the code. `ClientServer::release_heap` trims only after 2,048 connections have closed, whatever their size.

**Possible fix,** not tried. Trim by the freed bytes.

**Test.** `test_memory_of_closed_subscribers_is_returned` in `tests/cluster/test_gateway_memory.py` is an expected failure, and passes without its trigger.
It waits 8 s for half of the growth.
