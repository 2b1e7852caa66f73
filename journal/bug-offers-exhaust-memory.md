# Expired offers exhaust a shard's memory (open)

**Found by** an independent model-run test of storage and memory limits.

**Symptom.** Under a limit of 1 GiB, 2 million seats and 10 million positions were admitted below the budget. As they expired, the replicas exited, also after restarts.

**Cause,** from reading the code. A position grows from 17 to 85 bytes once it has had an offer, and admission counts only the present usage.

**Possible fix,** not tried. Reserve each position's final size at admission, or store offers compactly.

**Test.** `test_expired_offers_fit_into_memory` in `tests/cluster/test_replica_memory.py` is an expected failure, and passes without its trigger.
A replica with a budget of 80 MiB grows from 44 to 167 MiB without a new key.
