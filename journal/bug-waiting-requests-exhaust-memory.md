# Waiting requests exhausted a gateway's memory

**Found by** an independent model-run test of the APIs under memory limits.

**Symptom.** While the root was paused for 3 s, 64 connections that each pipelined a read and 16,000 claims ended a gateway.

**Cause.** `RequestDispatcher` counts its deferred requests toward no memory limit.

**Fix.** Each request in flight is charged to its connection's `ConnectionMemory` with its keys, and a deferred one with 256 bytes more. Requests share half of
the buffer limit as they share the limit on their number, so the gateway stops reading long before it would close a connection.

**Cost.** One pass over each batch's key sizes. With long keys or under 2 GiB of memory, a gateway stops reading below 524,288 requests in flight.

**Test.** `test_gateway_survives_claims_that_wait_for_a_stalled_root` in `tests/cluster/test_gateway_memory.py`, and `FlowControlTest.StopsReadingAtTheMemoryLimitForRequests`.
