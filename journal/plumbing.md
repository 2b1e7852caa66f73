# Which hand-written plumbing stays

A piece stays in `src/` only if it gains a tenth of p99 or CPU time. The machine and the load (`on-sale-peak`, placed) are those of [wakeup-pacing.md](wakeup-pacing.md).

Whole runs differ by more than these pieces do, so the first rows turn a piece off in the nodes with an odd index only. The figures are their CPU time in the first 0.6 s, divided by that of the even ones.

| Turned off | Gateways | Combiners | Decision |
|-|-|-|-|
| Nothing | 0.97, 0.98, 1.00 | 0.97, 1.03, 0.98 | |
| The TLS record layer | 1.16, 1.16, 1.16 | 1.21, 1.19, 1.20 | Kept |
| Raw system calls | 1.00, 1.02, 1.01 | 1.01, 1.01, 1.03 | Deleted |
| Unix sockets, which only gateways dial | 1.09, 1.01, 1.11 | Not separable | Deleted; they also compared host names |

With 2 gateways and TLS clients at 1 million/s, OpenSSL's records cost the gateways 1.8, 1.7 and 1.8 CPU seconds instead of 1.6, 1.5 and 1.5.

| Piece | Measure | With | Without | Decision |
|-|-|-|-|-|
| Heap reserve | The shards' page faults in the first 0.6 s | 2,000 | 61,000 to 67,000 | Kept for the faults; the CPU gain is at the threshold, and p99 did not change |
| | The shards' cores then; the last with own addresses | 3.7, 3.6, 3.5; 2.8 | 4.0, 3.8, 3.9; 3.2 | |
