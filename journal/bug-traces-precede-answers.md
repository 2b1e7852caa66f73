# Gateways logged too few traces

**Found by** a model's comparison of the documents with the binary.

**Symptom.** Of 80,000 granted claims, 140 to 228 had a trace instead of 312. Releases before 0.5.0 had all.

**Cause.** Since [a shard logs a block before it answers](bug-root-rollback-repeats-numbers.md), its answer follows the root's reply by one commit. The trace left with any frame in between,
and a gateway drops a trace that comes without its answer.

**Fix.** A shard keeps the trace until the block's entry is applied. That commit counts as `shard_answer`. Two runs then had 314 and 315 traces.

**Cost.** None.

**Test.** `ClaimTracerTest.AttributesEachDurationToItsStageDespiteClockOffsets`.
