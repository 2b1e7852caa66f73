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
| Shared filter | Sold-out p99 under `up`, ms; from 1 s after the alarm | 23, 26, 26; 7, 7, 9 | 58; 37 | Kept |
| | Sold-out p99 with own addresses and busy clients | 65, 71 | 836 | |
| `RefusalLimiter` | `recover-starvation`: recovery in ms | 5,950, 5,340 | 5,390, 2,010 | Kept for the test only; the scenario shows no gain |
| | Passes of the recovery test on one core, on a busy machine | 3 of 3 | 2 of 3 | |

The deletions add up. Under `up`, gateways take 10.7 to 11.0 cores where 0.2.0 takes 9.4 to 9.8, and combiners 3.8 to 4.1 instead of 3.6 to 3.7; other changes lie between those two builds too.
The p99 was 45, 33 and 39 against 52, 42 and 34, alternating.

## The heap reserve and the limiter, measured again

Both stay. The tests' variants ran at the same time on a loaded machine, the sell-out test beside 12 busy sessions on 16 cores.

| Heap reserve | With | Without |
|-|-|-|
| `compact` for 1 s: granted p99, ms | 8.5, 12, 8.4 | 11, 12, 11 |
| Its µs of CPU per grant | 1.21, 1.44, 1.71 | 1.48, 2.18, 1.83 |
| `on-sale-peak`: granted p99 | 22, 24, 26; 178 in a disk stall | 25, 27, 26, 27 |
| The same with own addresses | 27 | 26 |
| Failures of the sell-out test; median stall in two series, s | 3 of 38; 1.6, 1.9 | 9 of 38; 2.2, 2.3 |

The medians of `compact` gain 23% of p99 and 21% of CPU time, although the ranges overlap. With 800 gateways the gain is below the threshold.

| `RefusalLimiter` starts after | Sell-out test: failures; runs with client timeouts | Recovery test: failures; median stall, s; stall of the failures |
|-|-|-|
| First series: 0.5 s of overload | 2 of 20; 6 | 1 of 10; 5.8; 4 |
| Never | 1 of 20; 1 | 3 of 10; 8.6; 19 to 27 |
| Second series: 0.5 s | 2 of 18; 3 | 2 of 12; 5.9; 10 to 13 |
| **1.9 s** | 1 of 18; 2 | 3 of 12; 5.9; 13 to 19 |

Without the limiter, a retry storm can last as long as the load. With it, a short overload's refusals wait in the socket until their clients time out, which starts such a storm. So it now
waits for one request timeout. The price is about twice the retries in the recovery test, and these counts are too small to prove the gain.

- Wrong guess: that the gateways of the sell-out test are only mildly contended. They wait five times as long as they run, and a delay that is linear in that ratio failed 1 of 6 runs, like the old one.
- **Neither test is reliable on a saturated machine.** The sell-out test also had timeouts without any refusal, so the limiter is not their only cause; one failure, with latencies of 1 s until
  the end, was not traced. The recovery test failed mostly after its highest measurements of capacity. It is meant to run alone, and passed its one such run.

## Against 0.1.0

After the [background build](filter-transfer.md#the-elimination-leaves-the-leaders-thread) and the [larger reserve](shard-cpu.md#the-reserve-ran-out-in-the-middle-of-the-on-sale).
Cells are the p99 in ms, and the steal time in percent. The versions alternated, and `on-sale-peak` had own addresses and its whole 3 s.

| Shape | Now | 0.1.0 |
|-|-|-|
| `on-sale-peak`, granted | 27 (0.1), 37 (0.4), 30 (0.2), 38 (0.1), 56 (7.6), 105 (6.9) | 30 (0.1), 41 (0.7), 35 (0.3), 56 (2.5), 211 (12.4), 84 (3.4) |
| Sold out, the same runs | 20, 34, 21, 22, 38, 69 | 20, 22, 22, 30, 149, 41 |
| `gateways-100`, granted; the first three before the changes | 11, 12, 12; 23, 11 | 11, 11, 12; 10 |
| Sold out | 22, 8.8, 10; 6.6, 6.8 | 8.8, 8.8, 8.9; 8.7 |

The granted p99 of `gateways-100` is within about 1 ms of 0.1.0's. The 23 came from one disturbance of 240 ms in the middle of the sale, which we did not trace.

A gateway at the peak, with own addresses, makes 450 system calls a second: 124 `recvfrom`, 121 `epoll_wait`, 115 `sendto`, 38 `timerfd_settime`, 27 `pread` and 23 sleeps. It wakes
75 times. Under `up` the busiest exchanges 231 frames. The timer and the CPU samples are 3% of the gateways' time, and no function has over 6%, so we removed nothing. Gateways still take
up to 14% more than in 0.2.0.

## `compact-holds`

The trace put the p99 into `shard_queue` and the queues behind it. The scenario planned for 3 million requests/s, but its confirmations double that, so the three leaders were saturated.
The manual and `--peak-rate` named only claims. The generator also took the first page faults of its checkout records during the run. One run each:

| Gateways, shards | Generator | Granted p99, ms |
|-|-|-|
| 3, 6 | Before | 249, invalid; a gateway was saturated |
| 3, 3 | Records touched in advance | 164 |
| **6, 6** | The same | 17 |

The scenario now has the last shape, so its figures are not comparable with earlier ones. A leader's profile is flat, and its cost per confirmation is unchanged.
