# `memory_full` came and went at the budget

**Found by** `tests/cluster/test_memory_budget.py`, which failed now and then, and was changed to tolerate it.

**Symptom.** A replica refused new keys, and `status` then showed no problem.

**Cause.** Each sample was compared with the budget by itself. Buffers, the log's tail and the heap's free pages change by some MiB between samples.

**Fix.** `BudgetLatch` keeps a replica full until it is a tenth below its budget, or has been below it for 10 s. The replica reports at least its budget as used during that time, so `status` and the alert agree with the refusals.

**Rejected.** A delay alone would refuse keys for seconds after every snapshot that a follower loads beside its old state.

**Cost.** After a deletion that frees less than a tenth of the budget, new keys are refused for 10 s more.

**Tests.** `BudgetLatchTest`. `test_shard_at_its_limit_refuses_only_new_keys_and_sales` again reads `status` once, directly after the refusal.
