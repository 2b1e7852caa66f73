# A deleted sale's voids keep their memory (open)

**Found by** an independent model-run test of storage and memory limits.

**Symptom.** 20 s after the deletion of a sale with 1 million voids, the memory warning remained.

**Cause,** from reading the code. Voids are small heap allocations, and a replica trims its heap only at its budget.

**Possible fix,** not tried. Trim after a deletion, or store voids in shared chunks.

**Test.** `test_deletion_returns_the_memory_of_voids` in `tests/cluster/test_replica_memory.py` is an expected failure, and passes without its trigger.
The replicas keep over 170 MiB.
