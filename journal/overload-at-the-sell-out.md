# Ending an overload at the sell-out

## The problem

`test_overload_of_a_shard_ends_at_the_sell_out` offers 300,000 claims/s on four pipelined connections to a shard that has
a twentieth of a core and serves about 120,000/s. The overload must end within 1 s of the alarm. In some runs it ended after
1.9 s or only with the load, and up to 2 million attempts timed out although flow control was refusing claims.

## Causes

Temporary log lines in the capacity meter, the filter server and the fetcher showed three:

1. **The queue was in the socket.** Replies keep request order, and a gateway stopped reading a connection at 16,384 queued
   replies, complete ones included. One claim at the slow shard therefore limited its connection to 16,384 requests per round
   trip, which is below the offered 75,000/s from 218 ms on. Flow control cannot refuse what the gateway has not read. The filter's
   0.4% of false positives kept that limit in force after the sell-out.
2. **The filter arrived 800 to 900 ms after the alarm.** Its build took 300 to 430 ms, since a flush built one slice however late it
   was. Each of the four chunks then waited for a ReadIndex.
3. **Queued claims ignored the filter.** They took the tree, and the refusals behind them waited for up to 500 ms.

Wrong guess: that the prior of `CapacityMeter` admits far too much at first. The window was 10,000 to 40,000 from the first sample
on, against about 18,000 later.

## Changes

Each row has 8 or 4 runs, four to eight at a time on a 32-core machine with a load average near 150, each in its own
scheduler autogroup. The first three changes were measured only together.

| Version | Overload ends after, ms | Runs with client timeouts |
|-|-|-|
| Before | 327, 572, 704, 716, 773, 783, 891, 967 | 4 of 8 |
| Complete replies behind a pending one do not count towards the 16,384; a chunk applies to queued claims; a built filter needs no ReadIndex | 658, 685, 717, 746 | 0 of 4 |
| **And a late flush builds up to 8 slices** | 277, 291, 351, 395, 422, 423, 456, 568 | 0 of 8 |

The limit on unanswered requests stays, so a bulk client still gets backpressure and not refusals. A connection holds at most half
of the gateway's total, and the exemption ends when the first reply is complete, so a client that does not read stops at 16,384.

Not built: starting no claims during a build, which would stall other sales for seconds at 22 million seats, and building at the
seal, which competes with the receipts that the alarm waits for.

## On a busy machine

Four runs in one autogroup, while other autogroups saturated the machine, failed in 4 of 4 before and 3 of 4 after. The generator
was then up to 4 s behind its schedule, probably because the 76 busy processes held most of the group's weight. It timed out
its connections and did not recover from its own retries. Such a run is invalid, but the test does not detect that.

Before 0.3.0 the test failed three times beside other jobs. Sampling each process's core confirmed that guess. Linux divides a session's
weight among the cores by its load, so the test had almost none outside the starved core. Beside 24 busy sessions, the scheduler moved the generator, the
gateways, the combiners and the root to that core for most of the first 3 s. Each busy process and each shard replica now has its own
session, and the CI's stages share one.

The table counts the runs in which the overload outlasted the alarm by more than 1 s. The versions of a row ran at the same time, 6 to 12 runs at once on 32 cores.
Other jobs varied between the rows.

| Added load | Test | 0.2.0 | Before | The filter also answers sent claims | No `RefusalLimiter` |
|-|-|-|-|-|-|
| None | One session | 1 of 18 | 2 of 18 | | |
| 24 busy processes in one session | One session | 0 of 18, median 200 ms | 0 of 18, median 381 ms | | |
| 24 busy sessions | One session | 11 of 14 | 14 of 14 | 13 of 14 | |
| 24 busy sessions | One session, only the shard on the starved core | | 14 of 14 | 11 of 14 | |
| 24 busy sessions | **Own sessions** | 2 of 12 | 8 of 12 | **4 of 12** | |
| 24 busy sessions | **Own sessions** | | 12 of 14 | **7 of 14** | 6 of 14 |

An arriving chunk used to answer only the unsent claims, and their replies waited behind the sent ones. It now answers both.

Wrong guess: that the fetcher's credit delays the chunks. In the traces, every request left it positive.

## What remains

- Under heavy contention 0.2.0 still recovered more often. The cause of that difference was not found.
- A gateway that waits for a core for longer than it runs stops reading a connection after about 400 refusals. At 75,000 claims/s on that
  connection, the queue is then in the socket again, and the client times out. The limiter stays, since it protects shards that share their cores with many gateways.
- A starved leader can get the first chunk request before its last block is logged. It refuses that request, and the next one arrived 160 to 240 ms later.
