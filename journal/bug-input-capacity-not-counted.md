# The capacity of input buffers is not counted (open)

**Found by** an independent model-run test of the APIs under memory limits.

**Symptom.** 405 connections that had each sent 1 MB and one byte of their next command ended a gateway under a limit of 512 MiB.

**Cause,** from reading the code. The limit on buffers counts the unparsed bytes, and not the buffer that holds them.

**Possible fix,** not tried. Count the capacity, or shrink the buffer.

**Test.** `test_gateway_survives_large_commands_followed_by_incomplete_ones` in `tests/cluster/test_gateway_memory.py` is an expected failure, and passes without its trigger.
A gateway with a limit of 256 MiB exits.
