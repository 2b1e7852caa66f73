# The capacity of input buffers was not counted

**Found by** an independent model-run test of the APIs under memory limits.

**Symptom.** 405 connections that had each sent 1 MB and one byte of their next command ended a gateway under a limit of 512 MiB.

**Cause.** The limit on buffers counts the unparsed bytes, and not the buffer that holds them.

**Fix.** `ConnectionMemory` counts the capacity of the input and output buffers. Spare input capacity is freed once a second, and before any connection is evicted.

**Rejected,** by reasoning. Shrinking after each read would reallocate for nearly every read of a pipelining client.

**Cost.** Clients that do not read reach the limit sooner, because their output buffers count with their capacity.

**Test.** `test_gateway_survives_large_commands_followed_by_incomplete_ones` in `tests/cluster/test_gateway_memory.py`, and `FlowControlTest.FreesSpareInputCapacityBeforeItClosesAConnection`.
