# Where the time goes

## Questions

On one machine, 861 nodes and the generator compete for the cores, so a run cannot separate the protocol's waits from the scheduler's. Only separate
machines can answer these, for the data path of 0.5.0:

1. Which waits make up the part of a claim's latency that the nodes' traces did not cover: 7 to 17 ms of the on-sale's median, and 155 ms of the tour's?
2. How far are the on-sale and the tour from the limit, when that is measured in the same run?
3. How large are the generators' clock offsets, and do the histories pass `check` with the measured uncertainty instead of an assumed 100 ms?

And for the data path of format 6:

4. Does the tour at full size come within 50 ms at the p99, with how few shards, and which stage or role is the limit now?
5. Is the plain on-sale no slower than with 0.5.0 on the same machines?
6. What do alternating runs of both data paths show, and do more shards bring the tour within 50 ms?

And for the waits that remain. A send costs several times more on separate machines than on loopback, and a commit waits for real round trips:

7. What do the leaders and combiners spend their time on at full size?
8. What does each of these gain by itself: slack between the pacers, Raft frames before answers, a thread for sends, busy polling, and no wait for the block's commit?
9. With the cheaper shards and gateways, what limits the tour, 20 s of its grants, 10,000 sales and 6 million attempts/s? How long does the silent loss of a leader's machine stall it?
10. What does the tour cost with a limit per customer, and does its history pass with best available, bots and a leader's failure? How many shards sustain its grants?
11. The last two sets of machines gave higher latencies than the two before. Is that the machines, or the admission controller and the limit?

And for the headroom, which needs 12 to 20 busy leaders and 40 generators, so more cores than one machine has:

12. What breaks first at 10 and 20 million grants/s, and in a tour at 6 and 10 million attempts/s? With how few shards is the on-sale fastest, and where do its 49 cores go?
13. At 20 million grants/s a commit takes 30 ms, although the leaders' loops are half idle. Is that the disk, the network or the page faults? A quarter of the machines, with the same load on each, answers this.
14. What do aligned batches, and zero-filling under load, each gain? Only 40 combiners on their own machines make a combiner's interval longer than a gateway's.
15. Do three 8-core machines serve the tour through the Go library at 3 million attempts/s, and the rate that `plan` accepts for them?
16. With a second thread per leader, short directory updates and one claim per list, what limits the tour, its headroom and best available? What does the loss of a leader's machine cost, and the change feed?
17. At the peak, what do three regions cost, and the loss of the leaders' one? What do an outage of the whole root cost, and a machine that returns with an empty disk after 50 million keys?
18. Alternating with 0.5.0 on the same machines, where do the on-sale and the tour stand now? Do larger pages let the change feed keep up, and what breaks at 200 million keys?

## Method

56 virtual machines with 356 cores: 3 for the root (4 cores each), 12 for 6 shards (8), 40 with 20 gateways, a combiner and a generator each (6), and one
for `check` (8). Clients pipeline RESP over TLS and write every 2 ms. The network is a user-space tunnel on the machines' own cores, and core speeds differ by up to
a factor of 2. Every run had fresh data directories. The nodes were those of 0.5.0 with the new traces and `/v1/usage`. The tables are the output of
`check` ([what each means](../docs/load-testing.md#where-the-time-goes)).

Every run is listed, in its order, in ms. All were valid, no claim or checkout failed, every history passed `check`, and no node exceeded 16,300 messages/s.

| Scenario | Granted p50 / p99 | Sold-out p99 | Checkout p50 / p99 | Slowest claim | Refusals | Limit | Clock offset; uncertainty | `check`, s |
|-|-|-|-|-|-|-|-|-|
| `on-sale-peak` | 36 / 53 | 396 | | 998 | 7,417 | 19.0 | 80; 3.2 | 3.8 |
| `tour` | 222 / 581 | 642 | 468 / 915 | 1,335 | 122,602 | 18.6 | 81; 4.2 | 8.4 |
| `on-sale`, all 120 s | 28 / 41 | 20 | | 117 | 0 | 19.5 | 82; 6.0 | 13.3 |
| `tour` | 200 / 580 | 605 | 679 / 983 | 1,306 | 42,489 | 19.7 | 86; 4.0 | 14.4 |
| `on-sale-peak` | 37 / 65 | 50 | | 174 | 0 | 21.5 | 87; 5.5 | 3.4 |
| `tour` | 252 / 551 | 579 | 482 / 908 | 1,480 | 59,139 | 20.6 | 88; 6.5 | 10.2 |

## The limit

The limit of the whole on-sale's run is 19.5 ms: two round trips to the shards of 3.6 and two to the root of 3.1 (to the leader, and to its quorum), two local ones of 0.5,
syncs of 1.3 and 1.1, a mean wait of 1 for the generator's write, and one of 2 for a frame, since 40 combiners share a leader's 20,000 messages a second.
The on-sale's p50 is 1.4 to 1.9 times its run's limit and its p99 2.1 to 3.0 times. The tour's p99 is 27 to 31 times.

**That limit is too high.** These runs counted the medians of the idle measurements, which include the wakeups of idle virtual cores: under load, `root_link` took 2.3 ms
where the idle round trip took 3.1. With 2.3 ms for all four, the limit is 15.5 ms. The report now counts the 10th percentile.

## Stages

| Near p50 / near p99, ms | The on-sale, three runs | The tour, three runs |
|-|-|-|
| The generator's write wait | 1.0-1.1 / 1.3-1.7 | 1.0-1.1 / 0.9-1.2 |
| The request's socket, until the gateway has parsed it | 1.6-2.1 / 1.9-2.3 | 1.9-2.3 / 1.8-2.1 |
| Gateway queue and link | 1.4-2.5 / 3.1-7.1 | 4.4-6.3 / 7-43 |
| Combiner queues, up and down | 3.4-4.0 / 3.8-5.4 | 2.5-3.0 / 3.0-3.3 |
| Combiner to shard and back | 3.4-4.7 / **5.8-14.3** | 10-12 / 10-13 |
| Shard queue | 0.1 / 0.1 | 17-30 / **51-63** |
| Commit of the keys | **4.7-5.7** / 5.3-6.5 | 13-15 / 12-15 |
| Shard to root and back | 2.3-2.8 / 3.0-3.2 | 12-15 / 17-23 |
| Commit of the cut | 2.7-6.3 / 2.7-7.0 | 8-16 / 25-34 |
| Commit of the block | **4.6-5.9** / 5.4-6.6 | 20-27 / 21-27 |
| Behind an earlier reply of the connection | 1.7-6.4 / **4.4-17.0** | **81-150 / 370-397** |
| The reply's socket | 0.4-0.5 / 0.6-3.7 | 0.5-0.6 / 0.5-1.1 |

## Machines

| Gateway machines: half / 90% / the last, ms | The whole on-sale | The first tour |
|-|-|-|
| Granted p50 | 28 / 31 / 32 | 221 / 244 / 256 |
| Granted p99 | 40 / 43 / 47 | 579 / 590 / 625 |
| The last grant, from the first claim | 756 / 763 / 774 | 2,679 / 2,717 / 2,735 |
| The slowest alarm, from its sale's sell-out | 37 / 42 / 44 | 697 / 703 / 725 |
| The last reply, from the first claim | 120,031 / 120,063 / 120,078 | 6,074 / 6,099 / 6,132 |

The generators started up to 88 ms apart, by their clocks, which is part of the times from the first claim.

| Until 90% had their last grant: % user / kernel / disk wait / steal / idle | The whole on-sale | The first tour |
|-|-|-|
| Gateway machines | 15 / 19 / 0 / 3 / 63 | 22 / 20 / 0 / 3 / 55 |
| Shard machines | 5 / 13 / 4 / 2 / 76 | 8 / 9 / 2 / 1 / 79 |
| Root machines | 3 / 15 / 5 / 1 / 78 | 11 / 15 / 3 / 2 / 69 |
| MB/s sent to other nodes, per gateway, shard and root machine | 8, 12, 0.5 | 13, 12, 13 |
| The busiest event loop of a gateway, combiner, shard and root, % | 9, 34, 54, 24 | 17, 30, **98, 86** |
| Cores in all event loops: gateways, combiners, shards, root | 36, 11, 4.7, 0.4 | 55, 11, 8.1, 1.6 |

## Answers

1. **The time outside the nodes is mostly the wait behind an earlier reply.** At the on-sale's median it is 2 to 6 ms, beside 3 to 4 for the generator and both sockets. In the tour it is
   two thirds of the p99. A connection's replies keep their order, so each claim inherits the delay of the slowest earlier one. The traces do not say which shard or outcome that was.
2. **In the on-sale the machines mostly wait,** for three commits and for frames in series. **In the tour, seven threads are busy,** those of the leaders, while the shard machines are 79% idle.
3. **The last were last because of slower machines,** in the on-sale: the slowest machine of each run had 16 to 40% steal time, and its combiner's link took 3.5 to 11 ms longer than the others'. The tour has no tail
   among its gateway machines, because all wait for the same leaders.
4. The generators' clocks differed by 80 to 88 ms, and that grew by 8 ms in 5 minutes, so an assumed 100 ms would have been exceeded within the next 10. The measured
   uncertainty of 3 to 7 ms makes the checks of order and of reads 15 to 30 times stricter.

Two observations are not explained. The first run refused 7,417 claims and was overloaded for 0.7 s after its alarm. In the tours, an offer followed its seat's return within 122 ms at p99,
but its event took 4.6 s.

## Format 6

The same method, on another set of machines. Both data paths ran alternately, with 6 shards, in the order of the table. No claim or checkout failed, every history passed `check`,
and no node exceeded 17,500 messages/s. † marks a run whose generator missed its schedule. The last column is the steal time of the worst gateway machine, whose mean was about 4%.

| Scenario | Data path | Granted p50 / p99 | Sold-out p99 | Checkout p50 / p99 | Refusals | Alarm p99 | Limit | Steal, % |
|-|-|-|-|-|-|-|-|-|
| `tour` | 0.5.0 | 220 / 937 | 1,657 | 704 / 1,378 | 484,476 | 675 | 13.7 | 38 |
| | Format 6 | 62 / 143 | 192 | 60 / 234 | 0 | 136 | 14.1 | 21 |
| | 0.5.0 | 130 / 477 | 492 | 350 / 795 | 0 | 614 | 13.8 | 58 |
| | Format 6 | 57 / 101 | 83 | 49 / 103 | 0 | 163 | 13.7 | 43 |
| | 0.5.0 | 131 / 444 | 485 | 418 / 796 | 0 | 543 | 13.6 | 56 |
| | Format 6 | 80 / 149 | 132 | 63 / 157 | 0 | 169 | 13.5 | 61 |
| | Format 6, 10 shards | 58 / 107 | 103 | 56 / 139 | 0 | 142 | 13.0 | 56 |
| `on-sale-peak` | 0.5.0 | 41 / 101† | 99 | | 0 | | 14.0 | 64 |
| | Format 6 | 36 / 91 | **138** | | 0 | | 13.5 | 65 |
| | 0.5.0 | 33 / 79 | 59 | | 0 | | 14.9 | 60 |
| | Format 6 | 45 / 74 | **168** | | 0 | | 15.0 | 52 |
| | 0.5.0 | 80 / 166 | 66 | | 0 | | 15.0 | 56 |
| | Format 6 | 60 / 98 | **221** | | 0 | | 15.2 | 55 |

A slightly earlier build ran once with each shard count, on a third set of machines. The tour had a granted p50 / p99 of 67 / 120 with 6 shards, 217 / 401 with 4, and 459 / 708 with 3, with 70,573 refusals.
The on-sale had 40 / 55 with 4 shards, a sold-out p99 of 311 and 8,934 refusals just after the alarm; with 2 shards it had 96 / 121, and 246.

The tables below are of the tour's second run with format 6, its best.

| Stage, ms | Near p50 | Near p99 | The limit |
|-|-|-|-|
| The generator's write wait | 1.4 | 3.7 | 1.0 |
| Both sockets of the client | 3.5 | 11.4 | 0.3 |
| Gateway queue and link | 4.5 | 15.0 | 0.3 |
| Combiner queues, and to the shard and back | 9.3 | **22.8** | 4.3 |
| Shard queue | 0.8 | 1.2 | 0 |
| Commit of the keys | 6.8 | 7.4 | 3.0 |
| Shard to root and back | 5.1 | 5.6 | 2.1 |
| Commit of the cut | 5.0 | 5.0 | 2.9 |
| Commit of the block | **9.3** | 10.4 | 0 |
| Behind an earlier reply of the connection | **11.8** | **19.2** | 0 |
| Total | 57.5 | 101.7 | 13.7 |

| Gateway machines, ms | Half | 90% | The last |
|-|-|-|-|
| Granted p50 | 57 | 61 | 92 |
| Granted p99 | 81 | 89 | 193 |
| The last grant, from the first claim | 2,146 | 2,168 | 2,172 |
| The slowest alarm, from its sale's sell-out | 205 | 217 | 281 |

| Until 90% had their last grant | % user / kernel / disk wait / steal / idle | MB/s sent | The busiest event loop, % | Cores in all event loops |
|-|-|-|-|-|
| Gateway machines | 25 / 20 / 0 / 4 / 51 | 18 | 15; a combiner's 28 | 59; the combiners' 9.3 |
| Shard machines | 7 / 14 / 4 / 1 / 74 | 16 | **85** | 7.4 |
| Root machines | 9 / 24 / 7 / 1 / 58 | 21 | 61 | 1.3 |

4. **The tour misses 50 ms.** Its p99 is 7 to 11 times the limit, instead of 33 to 69. It needs 6 shards, whose leaders are still 85% busy.
5. The on-sale's granted latency is the same within the noise. **Its sold-out p99 is worse in all three runs.** The claims of about 100 ms after the alarm wait for 100 to 200 ms, and in two runs
   that happens again 200 ms later. One run of 0.5.0 above had it too. The cause is unknown, because only granted claims are traced. Refusing a sealed sale's claims in batches did not remove it. Not yet examined: the burst of filter transfers
   with a retransmission timeout of 200 ms, and page faults of the filter's build beside the heap's huge pages. [Pacing those transfers](gateway-cpu.md#the-stall-after-the-alarm) has since removed it.
6. **More shards do not help:** with 10, the queues are as short and the latency is the same. The machines now mostly wait, for three commits in series (21 ms, of which the limit needs 6), for the links, whose
   receivers are busy event loops, and for earlier replies. The next gains must therefore come from coordination: removing the block's commit, and fewer waits for frames.
   The last machines were slower ones, with 28 to 43% steal time. They make up the difference between the p99 of half of the machines, 81 ms, and the overall one.

## Cheaper shards and gateways, and the limit

Questions 7 and 8 are answered in [commit-waits](commit-waits.md). The runs below have 3 s of load, and each letter is another set of 56 machines. *Before* is the last build of the previous section.
*Cheaper* has the first changes to the [shard](shard-data-path.md) and the [gateway](gateway-cpu.md). *All* also has their later ones, the limit and the [admission controller](admission.md); its sets differ by a few fixes.
A *plain* tour has no `[tour]` table, as in the previous section. With that table, keys have 50 bytes and only 5% of the claims join a waitlist.

Every run is listed, in ms. No node exceeded 17,500 messages/s. Unless a note says otherwise, the history passed `check` and no claim was refused or failed.

| Set | Load; shards | Build | Granted p50 / p99 | Notes |
|-|-|-|-|-|
| B | Plain; 6 | Before | 63 / 94 | |
| | | Cheaper | 80 / 161, 49 / 81, 42 / 68 | With another order of frames, 49 / 73 and 39 / 59 |
| | The same, a leader's machine paused | Cheaper | Shard 40 / 134; root 48 / 174 | Stalls of 152 and 195 |
| | `on-sale-peak`; 6 | Cheaper | 31 / 48 | Sold-out p99 29 |
| | Plain, 10,000 sales; 6 | Cheaper | 184 / 400 | **463 late alarms** |
| | Plain `tour-sustained`, 12 s; 6 | Cheaper | 946 / infinite | 2.5 million grants/s; 927,000 claims failed; not checked |
| C | Plain; 6 | All | 42 / 60 | |
| | `tour`; 6 and 9 | All | 52 / 79, 83 / 127; 45 / 67 | The second was being profiled |
| | `tour-best-available`, a shard leader's machine paused; 6 | All | 1,496 / 1,724 | 60,715 refusals, 74,207 `customer_limit`, 555 gaps |
| | `tour-sustained`, 10 s; 12 | All | 818 / 1,994 | 2.6 million grants/s; 163 claims failed; not checked |
| D | Plain; 6, alternating | 0.5.0 | 157 / 904, 179 / 710, 226 / 821 | 241,000 to 584,000 refusals |
| | | All | 58 / 94, 67 / 109, 58 / 132 | |
| | `tour`; 8 | All | 59 / 95, 136 / 202, 68 / 113 | |
| | The same, a leader's machine paused | All | Shard 58 / 203†; root 109 / 174 | Stalls of 398 and 255 |
| | `on-sale-peak`; 6 | All | 64 / 112, 48 / 108 | Sold-out p99 70 and 48 |
| | Plain, 10,000 sales; 6 | All | 294 / 628 | **1.55 million late alarms**; [fixed](commit-waits.md#late-alarms-with-10000-sales) before set E |
| | `tour-sustained` at 1.5 million/s, 10 s; 8 | All | 101 / 192 | |
| E | Plain; 6 | All | 52 / 74 | |
| | `tour`; 8 | All | 81 / 127, 65 / 108 | |
| | `on-sale`, all 120 s; 6 | All | 40 / 53 | Sold-out p99 22 |
| | Plain, 10,000 sales; 6 | All | 309 / 823 | 126,600 refusals; no late alarm |
| F | Plain; 6, alternating | Before | 88 / 136, 94 / 140, 85 / 142 | |
| | | Cheaper | 62 / 103, 71 / 108, 64 / 96 | |
| | | All | 65 / 94, 78 / 152, 60 / 105 | |

The tables below are of the second `tour` with its limit in set E, and of the whole on-sale there.

| Stage, ms | The tour near p50 | Near p99 | The on-sale near p50 | The limit |
|-|-|-|-|-|
| The generator's write wait, and both sockets of the client | 4.1 | 4.5 | 4.6 | 1.3 |
| Gateway queue and link | 3.7 | 6.5 | 1.6 | 0.3 |
| Combiner queues, and to the shard and back | 10.1 | 13.3 | 8.8 | 4.5 |
| Shard queue | 1.1 | 2.3 | 0.2 | 0 |
| Commit of the keys | 8.7 | 10.4 | 6.2 | 3.4 |
| Shard to root and back | 6.3 | 8.1 | 3.6 | 2.0 |
| Commit of the cut | 4.5 | 4.1 | 3.5 | 2.7 |
| Commit of the block | **11.1** | 13.4 | 6.3 | 0 |
| Behind an earlier reply of the connection | **15.3** | **46.5** | 4.8 | 0 |
| Total | 65.0 | 108.9 | 39.6 | 14.1 |

| The tour's gateway machines, ms | Half | 90% | The last |
|-|-|-|-|
| Granted p50 | 64 | 71 | 74 |
| Granted p99 | 106 | 114 | 116 |
| The last grant, from the first claim | 2,204 | 2,297 | 2,307 |
| The slowest alarm, from its sale's sell-out | 180 | 186 | 198 |

| Until 90% had their last grant | % user / kernel / disk wait / steal / idle | MB/s sent | The busiest event loop, % | Cores in all event loops |
|-|-|-|-|-|
| Gateway machines | 23 / 22 / 0 / 2 / 54 | 20 | 14; a combiner's 36 | 49; the combiners' 11 |
| Shard machines | 9 / 20 / 7 / 6 / 57 | 14 | **83** | 9.2 |
| Root machines | 8 / 23 / 7 / 0 / 62 | 19 | 66, and 17 waiting for a core | 1.1 |

9. **The tour still misses 50 ms, in every run.** In set F, the cheaper shards and gateways lower its p50 and p99 by a quarter, and the gateways' cores from 60 to 49. The gateway machines have no tail in the run above, because all wait for
   the slowest shard: its leader is 83% busy on a machine that loses up to 15% to the hypervisor, and a connection's replies keep their order. Even the plain on-sale takes 40 / 53 on those machines.
   20 s of grants need a confirmation for each claim, and a leader then serves about 415,000 claims/s. With 10,000 sales, the root's leader is 81 to 92% busy, a third of that with directory updates, and the shards' leaders 89 to 96%.
   A lost leader stalls the plain tour for under 200 ms, and the one with a limit, on slower machines, for 255 and 398. Each is one run. 6 million attempts/s were not run.
10. With the limit, 6 leaders are 91 to 97% busy instead of 83, and the p99 was 79 against 60. The history with best available, bots and a paused leader passes, but [that load overloads the shards](best-available.md).
    No number of shards that we tried sustains 3 million grants/s with their confirmations: 12 shards on 12 machines reach 2.6 million.
11. The machines: in set F, the builds with and without the controller are equal in two of three pairs. In the third, a gateway machine had 50% steal time instead of 16.

At that point, one thread per shard, the three commits in series and the ordered replies stood in the way.

## Format 7: latency, headroom and losses

The method is the same, with 1 to 2.5 s of load unless a row says otherwise, and each letter is another set of machines. *Before* is the last build of the previous section. *Now* has [aligned batches](aligned-batches.md),
[zero-filling under load](zero-filling-under-load.md), the [writer thread](writer-thread.md), short directory updates and the change feed's journal; its sets differ by later fixes. In every set, the worst gateway machine lost 28 to 74% of its time
to the hypervisor and the worst shard machine up to 64%. No node exceeded 17,800 messages/s. Unless a note says otherwise, the history passed `check` and no claim was refused or failed. *Unordered* is [completion order](completion-order.md).
Cells are the granted p50 / p99 in ms.

| Set | Load; shards | Build | Runs | Notes |
|-|-|-|-|-|
| K | `on-sale-peak`; 6 and 4, alternating | 0.5.0 | 29 / 48, 29 / 46, 39 / 71 | Sold-out p99 88, 102, 75 |
| | | Now | 34 / 85, 29 / 48, 54 / 105 | 46, 32, 47 |
| M | The same; 6 | 0.5.0 | 34 / 57, 39 / 65, 35 / 53 | 107, 68, 57. Slowest claims 221, 149, 126 |
| | | Now | 34 / 59, 40 / 87, 31 / 84 | 44, 67, 84. Slowest 114, 150, 189. 36 to 38 cores |
| N | The same; 6 | 0.5.0 | 25 / 58, 33 / 59, 44 / 76, 35 / 61, 38 / 150 | |
| | | Now | 60 / 129, 24 / 42, 26 / 48, 72 / 133, 41 / 80 | A shard machine lost 45% in the two worst |
| | | Without aligned batches | 37 / 68, 36 / 83, 27 / 43, 30 / 69, 29 / 90† | Also with hardly any zero-filling: 30 / 55, 25 / 61 |
| K | `tour`; 8 and 6, alternating | Before | 66 / 133, 62 / 107, 50 / 96 | Busiest leader 81 to 85% |
| | | Now | 65 / 127, 57 / 104, 54 / 89 | 77 to 86%, with two shards fewer |
| M | `tour`; 8, alternating | Before | 41 / 110, 72 / 140, 43 / 133 | 63 to 71%. 8,071 refusals in the last |
| | | Now | 44 / 108, 57 / 104, 42 / 82 | 54 to 60% |
| | Plain tour; 6 | 0.5.0 | 101 / 242† | |
| E | `tour`; 8 | Before; now; unordered | 40 / 86; 42 / 98; 38 / 117 | Unordered on 6 shards: 37 / 88 |
| E, M | 10,000 sales, unordered; 8 and 12 | Now | 70 / 528; 51 / 108 | 60,165 refusals on 8. In a third run, generators were not ready |
| A, E | The tour at 10 million/s; 20 and 16 | Before; now, unordered | 110 / 225†; 64 / 129 | Before, 6 million/s on 12 shards had 73 / 129† |
| F, K | `tour-best-available`, unordered; 8 | Now | 68 / 256†, 62 / 589 | It had a p50 of 1,496. The busiest gateways now wait for their cores |
| K | `tour-sustained`, 5 s; 12 | Now | 93 / 1,906 | 639,013 refusals, and some claims failed |
| A | 10 and 20 million grants/s; 12 | Before | 65 / 111; 326 / 611 | 629,666 refusals at 20 |
| C, E | 20 million grants/s, unordered; 12 | Now | 159 / 1,692†, 170 / 1,661†; 88 / 426 | 6 million refusals in each of the first two, and 437,460 |
| M | 10 million grants/s for 20 s, unordered; 12 | Now | 62 / 145 at the median machine | 200 million keys in 1.05 GB per replica. No refusal; **not checked** |
| E, K | `tour` with a consumer of the change feed | Now | 39 / 85, 65 / 121 | It read 182,000 and, with larger pages, 364,000 changes/s, and fell 11.6 and 3.5 s behind |

The first set's tables were lost, apart from the generators' own: on its median machine the on-sale had 32 / 45 with 6 shards, 31 / 43 with 4, 28 / 48 with 3 and 28 / 84 with 2, and 0.5.0 had 29 / 46 with 6.

| Fault in `tour` | Slowest claim, ms | Notes |
|-|-|-|
| A shard leader's machine stops for 2 s | 207, 452†, 229 | Followers noticed after 50 to 57 ms |
| The root leader's | 317, 2,393†, 517, 200 | The timeout had grown to 272 ms in the second, whose cluster was already overloaded. In the third the election had ended after 90 ms, and the rest is not explained |
| The whole root stops for 2 s | 7,951† | No claim failed. `check` reported the alarms that the outage delayed, and nothing else |
| A machine returns with an empty disk, in the on-sale after 50 million keys | 380† | It had caught up after 3.8 s. The p99 per 10 ms was 132 then, and 115 to 126 before |
| Three regions, 20, 50 and 70 ms apart, without a fault | 859† | 179 / 388 with `leader_zones` and 203 / 477 without; the limit is 60 to 110. That set was the slowest, and had 67 / 236 without any delay in its run with a fault |
| The leaders' region stops | Infinite† | Two generators in the other regions had 0.1 and 0.6% of their grants fail, after refusals. Their alarms took under 0.9 s |

Three 8-core machines with 9 gateways and 3 shards, and four for the clients:

| Load | Granted p50 / p99 |
|-|-|
| The tour through the Go library at 1, 1.8 and 3 million attempts/s | 25 / 42 to 124; 52 / 190; overloaded, with a p99 of 4 s |
| The same at 1.1 million grants/s, each confirmed | 51 / 133 |
| `tour-compact` at 1.8 million/s; at 3 million, with 6 gateways on other machines | 99 / 179†; 185 / 937 |
| `compact-on-sale` at 3 million/s, with 3 gateways | 37 / 67 |

The tables below are of the last `tour` in set M, its best.

| Stage, ms | Near p50 | Near p99 | The limit |
|-|-|-|-|
| The generator's write wait, and the reply's socket | 1.8 | 3.9 | 1.2 |
| From the request's socket until it leaves the combiner | 6.6 | 14.7 | 2.2 |
| To the shard and back, and the combiner's wait for the other shards | 6.9 | 14.8 | 1.8 |
| Commit of the keys | 5.6 | 5.9 | 2.3 |
| Shard to root and back | 4.0 | 5.2 | 1.5 |
| Commit of the cut | 4.5 | 7.3 | 2.0 |
| Commit of the block | **6.9** | 7.9 | 0 |
| Behind an earlier reply of the connection | 5.5 | **22.5** | 0 |
| Total | 41.7 | 82.2 | 11.0 |

| Gateway machines, ms | Half | 90% | The last |
|-|-|-|-|
| Granted p50 | 40 | 49 | 62 |
| Granted p99 | 70 | 83 | 106 |
| The last grant, from the first claim | 2,132 | 2,157 | 2,175 |
| The slowest alarm, from its sale's sell-out | 110 | 119 | 139 |

| Until 90% had their last grant | % user / kernel / disk wait / steal / idle | MB/s sent | The busiest event loop, % | Cores in all event loops |
|-|-|-|-|-|
| Gateway machines | 16 / 17 / 0 / 12 / 54 | 18 | 11; a combiner's 29 | 39; the combiners' 8.8 |
| Shard machines | 6 / 17 / 6 / 14 / 57 | 15 | 60 | 6.5 |
| Root machines | 5 / 22 / 5 / 25 / 43 | 19 | 36 | 0.8 |

12. **At 20 million grants/s the shards' machines break first, and in the tour the root:** its commit takes 12 to 19 ms at 10 million attempts/s. The on-sale is no faster with fewer shards. Its gateways take 26 of its 37 cores, about half of that in the kernel.
13. All three. A machine with three replicas then needs 330 MB/s of new memory, and the hypervisor supplies 370 to 470. It receives 150 MB/s, and the tunnel's round trip grows from 1.4 to 2.1 ms at 100 and it ends at 300. And [each sync committed the file system's journal](zero-filling-under-load.md). A reserve of 400 MiB of memory, filled for only a few seconds, gained nothing.
14. 1.5 ms, and nothing beyond the noise. Their own entries have the runs.
15. No: 1 million attempts/s meet 50 ms on two of four client machines, and 3 million saturate the servers, which then spend 14% on the library's new connections. The clients took 5 to 9 µs per claim. `plan` accepts 2.2 million requests/s over many sales there and 3.2 million for one, and both were served.
16. No thread is saturated any more. The last machines were slower ones, with 48 and 58% steal time. Completion order removes its stage from the median, but not from the p99, which belongs to the slow shard's own claims.
17. Of the targets, only those for the returning machine and the root's outage are met.
18. **The on-sale is not faster than with 0.5.0.** Its p99 was worse in 8 of 11 pairs, with medians of 84 and 59, while its sold-out p99 was better in 10. Switching off aligned batches did not close that difference, and one build's p99 varied by a factor of 3, so the cause is open.
    The new generator also polls `/v1/usage`, which the old one does not. Nothing broke at 200 million keys. More than 903 nodes were not tried.

**What stands in the way** is now mostly waiting: ten crossings of the network and three syncs in series, each of which a contended hypervisor lengthens, and a p99 that belongs to the slowest one or two of 55 machines.
Untried: overlapping the block's commit, which [gains at most 10%](commit-waits.md) in one region and a fifth across regions; fewer bytes per key in the log and in memory; and fewer system calls per round of a gateway.

## On one quiet machine

32 cores without steal time, alternating with 0.5.0. Every history passed its check.

| Load | 0.5.0, or Valkey | Now |
|-|-|-|
| One shard, 1,000 sales with holds, overloaded: million claims/s | 0.30, 0.28, 0.27 | 1.08, 1.03, 1.12 |
| A load that nothing was tuned to: 400,000/s on one shard, 600 sales of skew 0.7, 1 to 6 seats, keys of up to 90 bytes, 25% releases, single RESP requests. Granted p99, ms | 3,295; 2,527; 2,549 | 20, 19, 17 |
| `tour-compact`: granted p99, ms | | 519 with 26 refusals, 73, 83 |
| The tour against Valkey: claims per CPU second | 64,000; 65,000; 67,000 | 133,000; 159,000; 156,000 |
| One sale against Valkey: the same | 204,000; 221,000; 231,000 | 662,000; 621,000; 602,000 |
| TLS connections per second on six cores; per core-second | | 10,900; 11,900; 10,400. 2,220; 2,370; 2,140 |

The tour has 2.4 times Valkey's claims per CPU second, where the aim is 10. It takes 6.4 µs per claim with its confirmation, in 13 processes, and was not saturated, so that includes the cost of its rounds. Valkey's replicas only replay the script's writes.
