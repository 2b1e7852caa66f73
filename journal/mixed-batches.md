# Batches, answers and filters of many sales

## The problem

In a tour, consecutive claims nearly always have different sales or quantities. In 0.5.0 each of them then had its own client batch, lane slot,
54-byte `AnswerRun` and reply record, and a gateway's CPU time per claim was up to 5 times that of one sale. A gateway also fetched one filter chunk
per 16 ms, and two chunks per sale and shard, so the filters of 1,000 sold-out sales on 6 shards needed over 3 minutes.

**Every figure here is provisional.** The machine, 32 vCPUs of Zen 5 without hardware counters, had a load average of 60 to 130, and two runs of one binary
differed by up to a factor of 2.

## Changes

1. **A client batch names a sale per element.** The routes for one sale are the special case. A batch of several sales takes one lock that orders it
   with every change of a sale on its connection, instead of one lock per element.
2. **An answer can carry a packed list of grants,** 38 bytes each. `AnswerQueue` forms one from consecutive blocks of up to 4 claims, and a combiner
   splits it by its size. A longer block keeps its single grant, so one sale sends no more bytes than before. The reply queue stores one result per element.
3. **A connection's consecutive single requests are routed as one batch** (`RequestMerger`), and keep their own replies. This replaces `ClaimBuffer`.
4. **The directory lookups of a batch overlap,** as do the loads of its reply records. A confirmation's reply allocates nothing, and its times are formatted without fmt.
5. **Names and keys are hashed inline,** and a batch's results are accounted for once per reply.

The table has the CPU nanoseconds per claim of one real gateway with TLS and 8 connections, from `/proc/PID/schedstat` over 2 s. `bench` offered 300,000 claims/s,
or 100,000 with a confirmation for each. There were two runs of each, alternating. The 1,000 sales have Zipf popularity and quantities of 1 to 4.

| Load | 0.5.0 | Changes 1 to 3 | Also 4, and shards that answer in the order of the requests |
|-|-|-|-|
| HTTP batches, one sale | 659, 334 | 551, 486 | 514, 497 |
| HTTP batches, 1,000 sales | 1,900, 2,355 | 1,069, 815 | 688, 532 |
| The same with holds: one sale | 1,400, 1,702 | 1,597, 1,241 | 1,986, 1,590 |
| 1,000 sales | 3,685, 4,943 | 2,120, 1,719 | 1,901, 1,523 |
| Pipelined RESP, one sale | 783, 696 | 621, 575 | 606, 671 |
| Pipelined RESP, 1,000 sales | 1,136, 1,158 | 1,272, 1,243 | 793, 775 |
| The same with holds: one sale | 2,814, 3,296 | 2,687, 2,619 | 2,220, 1,870 |
| 1,000 sales | 3,540, 2,558 | 2,713, 2,820 | 2,606, 1,782 |

In the last column, 1,000 sales cost 0.96 to 1.23 times as much as one, by the means. One further run of each at 400,000 claims/s, where the cost of a wakeup
counts less, gave 1.42 for HTTP and 1.47 for RESP. Change 1 explains the middle column's gain for HTTP. Changes 2 and 3 gained nothing for 1,000 sales while the shards
still answered sale by sale: the lists were short, and 22% of the profile was cache misses on reply records.

Storing a result per element first slowed large batches of one sale in `client_api_bench`, from 95 to 140 ns per claim. With change 5, the best of 36 short runs
takes 73 ns against 66 in 0.5.0, and a pipelined RESP claim 164 against 189.

## Filters

A gateway now sends a *round* of up to 64 chunk requests, of any sales, in one frame. A filter that fits one chunk is one request and needs no mapping.
Each shard's queue is ordered by the logarithm of a sale's credit, so no step scans the sales. `FilterFetcherTest` fetches the filters of 1,000 small sales within 1 s.

Only a round's first request may exceed its sale's credit. Otherwise one late claim per sale would make each of 800 gateways fetch 7 MB.
A new request type with a list of sales was not built: the requests of a round already share a frame and a `RequestRun`, and a combiner
can merge and cache only equal requests.

## Work that grows with the sales

No timer of a gateway or combiner scans the directory. In one run, 6 idle seconds took two combiners and three gateways 25.8 ms of CPU time with one sale, and 29.8 with 10,000.
The claims, seals and alarms of 1,000 sales took each of them another 2 to 7 ms.

100 concurrent lists of 10,000 sales were built in one flush, which stalled claims for 0.5 s or more. A flush now builds one such list, and the slowest claim took 97 to 132 ms.

## What did not help

| Attempt | Result |
|-|-|
| Prefetching the filter's rows for a whole batch, and testing three columns per branch | The time moved from `find_sealed_refusal` (9.5% to 4.2%) to `route_elements` (4.6% to 9.8%). Removed |

## What is left

`protocol_cpu_benchmark --shards 1` has 100 gateways with cold caches and no sockets. There a gateway takes 340 to 370 ns per claim with one sale and 690 to 890 with 1,000,
and a combiner 130 against 210 to 270. The gateway's largest item, about 200 ns, is the lookup of the sale: a group and a slot of the table, and four cache lines of the record.
A table with one line per sale might save half of that; [two earlier ones](many-sales.md#what-did-not-help) saved less.

A gateway that answers 90% of its pipelined claims with `sold_out` spends 10 to 12% of its time in the filters. No other function exceeds 5%.
