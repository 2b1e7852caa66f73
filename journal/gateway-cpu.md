# A gateway's CPU time in a tour

## Problem

In a [tour](where-the-time-goes.md#format-6), the gateways' event loops took 59 cores, against 36 in the on-sale. With 6 gateways on one machine they were 82 to 91% busy, and the granted p99 was
184 to 381 ms. The on-sale's sold-out p99 on separate machines was 138 to 221 ms.

## The stall after the alarm

The timelines show a median that jumps to 140 ms about 90 ms after the seal, and then falls by 1 ms per ms: all gateways wait for one event. The runs of 0.5.0 have the same shape, with 60 to 100 ms.
That is when the filter's build ends. The 20 gateways of each host then request one chunk each, all of the same shard, because a round's first request needs no credit. With 40 hosts, a leader queued 24 MB
on its link, ahead of the answers to claims. A gateway needs about 270 ms of claims to earn its next chunk, which fits the second stall.

A leader now sends 32 MB/s of chunks, plus 64 bytes for each claim that it refuses, so that an overload still ends quickly. A window of one chunk per combiner was the alternative. It needs no rate, but keeps the link full, and
grows with the combiners.

One run on separate machines had no stall, and a sold-out p99 of 29 ms. It also had other changes, and the link's queue was not measured. The filters now take about 600 ms, during which sold-out claims take the tree.
Why format 6 made the stall longer is unknown. Our first guesses were TCP's retransmission timeout and page faults.

## Changes

The shares are of one gateway's profile, in single runs on a busy 32-core Zen 5, where the total of one binary varied by 30%. A *busy* gateway had 375,000 claims/s. A *quiet* one had 3,750, as each of 800 has, and so
finds nearly nothing in its caches.

| Change | Gateway | Before | After |
|-|-|-|-|
| Offers go only to the subscribers of offers. Subscribers are in hash tables, and a gateway does not reorder its records | Quiet | About 15% in the trees and their comparisons | Under 2% |
| A batch's filter lookups run in three stages, and test four columns without a branch | Busy | 7.8% | 4.2% |
| A new chunk makes the gateway hash only the pending claims of its sale | Busy | 3.2% | Under 1% |
| A round scans an array of transfers, instead of one ordered queue per shard. A small filter is allocated at its first request | Quiet, 3 shards | 7% with the lookups, and 2% in shared tree code | 1.8% |
| Only an exclusive request makes a connection lock its sales | Busy | Two locks per confirmation | One; not timed alone |
| RESP lengths without a branch instead of the layout cache; the previous command's name; sale names checked 16 bytes at a time; replies built in place; one copy per document; times formatted once per second | Busy | | Not timed alone |

All but the last item of the last row took ten quiet gateways from 17,800 to 13,800 samples. The second scan had also counted pending claims again, as credit. Without that, 20% instead of 15% of their late claims took the tree.

`tour-compact` for 3 s on a quiet 32-core Zen 3, in alternating runs with only these changes between them:

| CPU seconds of the 6 gateways | Before | After |
|-|-|-|
| The tour | 14.6, 16.0, 15.4 | 14.2, 14.5, 13.1 |
| One plain sale | 7.8, 8.4, 7.6 | 7.4, 7.8, 7.9 |

## Replies, changed records and sale lists

The old and the new binary ran at the same time on the same 8 cores of the busy Zen 5, with LTO. It has no instruction counter. Two runs of one binary differed by up to 35%, so the figures are ratios within a pair, or shares of a profile.

`valkey-comparison-tour` with 2 gateways and 300,000 claims/s. Each row includes the earlier ones:

| Change | The gateways' user time, against the start |
|-|-|
| Numbers without a branch per digit (`base/decimal.h`); one copy per grant; `parse_timestamp` caches the minute, which took it from 3.6 to 1.3% | 0.94, 0.97, 1.00, 0.98 |
| No `rep movsq`; the writer by reference; a confirmation's state in place | 0.89, 0.85, 0.94, 0.89 |
| One capacity check per field instead of one per piece; a shorter path for numbers below 100 | 0.86, 0.84 |

The first row gained little, because its simpler check gave g++ a bound on each copy's size, and g++ then emits `rep movsq`: 4% of the profile. The same instruction had always copied the writer's 1 KiB buffer for each confirmation, which was 1.4%.
In a profile of all roles, no other function has over 0.2% in such instructions, so we changed no compiler option. With the kernel's part, the gateways' time fell by 10 and 11%. With HTTP batches it fell by 5, 5, 9 and 8%.
All of these runs include the prefetches below.

12 quiet gateways with 4,200 claims/s each, in four pairs. The totals of these pairs do not resolve such gains:

| Change | Load | Share before | After |
|-|-|-|-|
| An update prefetches all of its changed records before it stores one | 5,000 offers/s | 4.0, 5.0, 5.2, 5.3% | 1.8, 1.8, 1.6, 1.7% |
| A sale list and a round prefetch their filters; a batch finds its sales in a pass of its own | Best available | 12.3, 13.1, 12.6, 12.2% | 10.4, 11.6, 11.0, 10.4% |
| `find_by_names` also prefetches a record's tour fields | Best available | 4.4 to 5.6% | 4.8 to 5.5% |
| The same | Busy gateways, HTTP batches | 9.4, 10.1, 9.3% | 7.4, 7.6, 7.6% |
| No window for a lane without unsent requests. Not adopted | Best available | 2.4 to 2.8% | 2.2 to 2.8% |

One of 24 quiet gateways below 2 combiners, with 8 shards, makes these system calls:

| Call | Per second | Kernel's share of the profile |
|-|-|-|
| `epoll_wait` | 815 | 8.3%, with the scheduler |
| `recvmsg` | 710 | 6.9% |
| `sendto` | 625 | 10.1% |
| `timerfd_settime` | 330 | 1.3% |
| `poll`, before seats are written | 65 | 0.2% |
| `pread`, for the wait for a core | 45 | 0.5% |

We removed none. A deferring wakeup needs its second `epoll_wait` to find the clients. Leaving those unread until the batch's time, or keeping a timer that has moved a little, changes when requests are answered.
The flushes take another 12%, and no source line of them has 0.5%. They appear to be the first cache miss on each object, which a test for "nothing to do" would take too.

## What 1,000 sales cost

With the same holds, quantities and confirmations, and only grants, 1,000 sales cost a gateway this many times as much as one. These are single runs at 60,000 to 120,000 claims/s on the busy machine.

| RESP | RESP batches | HTTP | HTTP batches |
|-|-|-|-|
| 1.00 | 0.99 | 1.00 | 1.17 |

On the quiet machine, while seats remained, the gateways used 4.7 to 4.9 cores in the tour, 3.9 to 4.3 with the same seats, holds and waitlist in one sale, and 2.8 to 3.1 for one plain sale.
The ratios are 1.16 and 1.65, and the second is 1.8 over the whole run. It includes the confirmations, releases and offers, which a plain sale lacks. The libraries, long keys and other skews were not timed.

## The core with the disk's interrupts

In most runs of `tour-compact`, one gateway fell behind by 0.3 to 1.1 s, and its claims waited in their sockets. In most of those runs, the busiest gateway also waited 3 to 7% of the time for its core. That machine delivers all
disk interrupts, about 26,000 per run, to one core, and presumably a process that rarely sleeps stays there. Six alternating pairs, in ms:

| Cores | Granted p99 | Sold-out p99 |
|-|-|-|
| All 32 | 606, 263, 68, 296, 79, 213 | 934, 434, 361, 365, 71, 635 |
| The 31 without those interrupts | 54, 44, 58, 50, 46, 41 | 32, 30, 34, 27, 29, 28 |

We did not record the slow gateway's core. `up` does not avoid that core by itself.

## What did not help

| Attempt | Result |
|-|-|
| Deferring client reads until the filters answer 97% of the claims, instead of half | 4.63 cores with and without it, in four runs of `tour-compact` each. Not tried with quiet gateways |
| That, and `[[gnu::flatten]]` on seven functions of a request's path | 4.63 cores |
| The gateway's heap on huge pages | No share of the profile changed beyond the noise |
| `--param=inline-unit-growth=200 --param=large-unit-insns=100000` on top of the second row | 4.41 cores. The binary grows by 11%, and the other roles were not measured, so it is not adopted |

## What stands in the way

A busy gateway takes about 1.5 µs per attempt on the Zen 3. The kernel has 35% of that, mostly the sockets' reads and writes. The rest is flat: the filters' and the sales' cache misses take 5% each, and no other function 4%.
We estimate the floor at 0.3 µs: about 90 bytes to decrypt and parse, one SipHash, and five cache misses that overlap.

The next step would be one reply record for a connection's consecutive single requests. Their separate records, locks and completions are about 12% of the profile.
A gateway with subscribers still copies the whole record for each event. In large batches, the copies of bytes take 14%, spread over ten callers.
