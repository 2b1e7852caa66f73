# A deleted sale's voids kept their memory

**Found by** an independent model-run test of storage and memory limits.

**Symptom.** 20 s after the deletion of a sale with 1 million voids, a replica still used 286 of 293 MiB, and the memory warning remained.

**Cause.** Voids were small heap allocations, and a replica trimmed its heap only at its budget.

**Fix.** Most of a ledger is now in blocks of the pool, which returns them to the system. For the rest, `MemoryMonitor` trims the heap for 10 s after the state has shrunk by 4 MiB.
The same replica returns to its idle 57 MiB.

**Cost.** A trim also discards the heap's resident reserve, so the next burst takes page faults.

**Test.** `test_deletion_returns_the_memory_of_voids` in `tests/cluster/test_replica_memory.py`.
