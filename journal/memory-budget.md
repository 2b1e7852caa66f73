# The memory budget

The replicas of a shard hold the same keys, so under equal limits they ran out of memory together. With `RLIMIT_DATA` at 512 MiB,
`tests/cluster/test_memory_budget.py` ended a replica with `std::bad_alloc` within 6 s, and `status` had given no warning.

## Decisions

The alternatives were compared by reasoning; only the chosen ones were built.

| Question | Chosen | Rejected |
|-|-|-|
| What counts | The measured anonymous resident memory | An estimate from the state: deterministic, but every new structure can be forgotten in it, as transfers were in the root's snapshot estimate |
| Of what | The memory that the process uses plus what it can still get | A share of the limit: a machine or a cgroup has several replicas, which would each take that share |
| How much | 40% | More than half: a follower loads a snapshot beside its old state |
| Whose budget | The leader's or any healthy follower's | A majority's: the smallest replica would die, and could not replay its own log. The cost is that one replica stops new keys until it is stopped itself |
| Where | In the leader, before the log | At apply: replicas would have to agree on their memory |

The leader refuses a key only after it has looked it up and confirmed its leadership, so a winner's retry is never refused. An earlier copy of
the refused claim can still be logged, which is why the outcome counts as unknown.

## Measurement

One shard, keys of 36 bytes, `RLIMIT_DATA` of 1 GiB, one run.

| Moment | Keys | Used MiB | Budget MiB |
|-|-|-|-|
| Idle | 0 | 57 | 367 |
| First warning | 3,510,000 | 253 to 265 | 365 |
| First refusal, with one follower paused since the warning | 4,941,956 | 356 on the leader, 319 on the other follower | 354 and 364 |
| The paused follower after its snapshot | 4,941,956 | 333, after a peak of 532 resident | 354 |
| 2 s after the sale's deletion | 0 | 76 to 81 | 353 to 362 |

The first version refused even an empty sale under a limit of 384 MiB. An idle replica mapped 362 to 397 MiB, of which 224 were the heap reserve's
`M_TOP_PAD` in each of eight thread arenas. With two arenas under an rlimit it maps 202 MiB, and the first refusal above moved from 3.8 to 4.9 million keys.

A replica at its budget first counted as full and then trimmed its heap. Under a limit of 512 MiB, the next sample was up to 39 MiB lower, so
keys were refused for 100 ms and `status` then showed no problem. The monitor now trims before it publishes a sample. Later fixes added a [latch](bug-memory-full-toggles.md),
and a [reservation](bug-offers-exhaust-memory.md) for voids, expiries and offers.

The cgroup limits are tested only from files in a temporary directory. Several replicas of one host that receive snapshots at once
[take turns](bug-concurrent-snapshots-exceed-host-memory.md).
