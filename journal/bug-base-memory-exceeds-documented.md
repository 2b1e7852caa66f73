# A shard replica's base memory exceeded the documented 60 MiB

**Found by** a model-run review of changes to the documents.

**Symptom.** The figure had become "up to 120 MiB", and an idle replica used 81.

**Cause.** The pool's reserve of free blocks had been [doubled to 48 MiB](shard-cpu.md#the-reserve-ran-out-in-the-middle-of-the-on-sale), and after a deletion it kept half as much again.

**Fix.** The reserve is 24 MiB again, and the pool keeps at most an eighth more. MiB of one replica beyond the documented bytes per key, one run each:

| | Idle | At rest with 3 million keys | After their deletion |
|-|-|-|-|
| 0.3.0 | 57 | 60 | 84 |
| 0.4.0 | 81 | 84 | 107 |
| Now | 57 | 60 | 49 |

**Cost.** The reserve covers half as long a burst. When it was doubled, the granted p99 of `on-sale-peak` went from 38 and 26 ms to 22 and 22.

**Test.** `test_idle_replica_has_the_documented_base_memory` in `tests/cluster/test_ledger_memory.py`.
