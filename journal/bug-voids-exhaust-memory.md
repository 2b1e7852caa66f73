# Voids exhaust a shard's memory (open)

**Found by** an independent model-run test of storage and memory limits.

**Symptom.** Under a limit of 640 MiB, voiding 1.5 million stored keys ended two replicas.

**Cause,** from reading the code. A void takes about 210 bytes with a key of 36 bytes, and is never refused.

**Possible fix,** not tried. Reserve a key's void at admission, or store voids in shared chunks.

**Test.** `test_voids_of_admitted_keys_fit_into_memory` in `tests/cluster/test_replica_memory.py` is an expected failure, and passes without its trigger.
A replica with a budget of 80 MiB grows from 70 to 145 MiB.
