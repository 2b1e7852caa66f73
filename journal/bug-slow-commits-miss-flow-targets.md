# With slow commits, a shard narrowly misses its targets (open)

**Found by** [sweeps of the simulator](simulation.md#every-mode-at-01370d9), in about 1 of 200 seeds of `zones` and `latency_step`.

**Symptom.** With zones 70 ms apart, an overloaded shard served 87 and 88% of its capacity instead of 90%. After its syncs slowed to 250 ms, the p99 was just above its limit of 1,050 ms.

**Cause.** Across such zones a claim takes over 500 ms without any queue, and the pending limit covers only 500 ms. In the second case, the queue from the step has not quite drained after 2 s.

**Fix.** None was built.

**Test.** None. The failing seeds change with the code.
