# Simulating the overload collapse

## The problem

0.5.0 can sustain its own overload: with client timeouts of 250 ms, a burst of 3 s turns most seats into gaps. The cluster simulation passed its overload modes all the same.
It gave each claim its own connection, charged a gateway 2 µs for it, and had no socket buffers and none of `src/server/pipeline`.

## Options

| Option | Outcome |
|-|-|
| Model the pipeline in the simulator | Not built. It would repeat the limits, ordering and deadlines of 2,800 lines, which the next controller replaces |
| Link the pipeline with another `EventLoop` and `Stream` | Not built. It omits the shared read size and the check for a FIN before a write, and breaks with each new method |
| **Replace the system calls** | Chosen. The event loop, streams, HTTP server and pipeline run unchanged, and the simulator depends only on the C library and the HTTP API. It needs its own executable, without sanitizers |

Modelled, not run: TLS (its costs, with the production `HandshakeQueue` before two threads), the kernel (buffers of 4 MiB, 4,096 waiting connections, a FIN behind unread input,
a reset after a write to a closed socket), and the clients, which follow the load generator's rules. RESP is not covered. A collapse takes 10 to 80 s of CPU time and over 1 GB.

| A gateway's cost, µs | Simulated | Source |
|-|-|-|
| A pipelined HTTP claim: served; refused | 0.85; 0.75 | One gateway of 0.5.0: 0.87 at 300,000/s; 0.7 at 700,000/s |
| A key in a batch: served; refused | 0.25; 0.15 | 0.23 at 600,000/s; 0.15 at 2,000,000/s |
| A read and a write | 25 | 27 for one request per read over TLS |
| A TLS connection: event loop; handshake thread | 175; 250 | The loop saturates at 5,000/s, and the threads at 8,000/s |

The first two rows are single runs on a busy machine. **A refusal costs a gateway 65 to 80% of a grant.** Most cases multiply the costs per request by 50, and divide the buffers and a connection's limit by it.
Where a shard is the bottleneck, 8 gateways stand for 80. The capacity comes from a separate run whose clients keep 200 ms of requests in flight. It is up to 10% too low for a link.

Wrong guesses on the way:

- The link of the first case below served half of the real rate, because the real transport packs a UUID into 16 bytes. The case now has keys of that size.
- Scaling `max_total_in_flight_count` put it below `kMaxGatewayClaimCount`, which caused timeouts that a real gateway does not have.
- A fixed number of requests in flight measured from 10% too little to half of the capacity, so that number now follows the measured rate.
- The tour's goodput reached 176% where 87,000 checkouts failed, so a failed checkout is now a miss in every burst.
- With the whole tour at five times its load, a quiet sale of 400 claims/s is the 14th largest, and no fair rule protects it. The excess now goes to one sale.

## Simulated and real, with the sources of 0.5.0

| Case | Real, one sale unless stated | Simulated, one sale | Simulated, the tour |
|-|-|-|-|
| `short_timeouts`, 250 ms | 78 and 70% gaps; 6 and 25% served from 10 s after the burst | 79 to 80% gaps; 16 to 18% served in the last second | 84% gaps; none served |
| The same, 500 ms; 2.5 s | No gap, and recovers, with both | 0.09% gaps; none. Recovers with both | |
| `starvation` | The backlog is gone after 6, 6 and 13 s, without a failed claim. In one earlier run it grew for 20 s | Normal latency after 17, 20 and over 20 s, without a failed claim | No recovery in 20 s; 8% of the claims fail; 5.8% gaps |
| `few_connections` | No refusal, 8.8 million timeouts, 2.1% gaps (a) | 591,000 timeouts to 265,000 refusals; 1.6% gaps. With 64 connections, no timeout or gap | No refusal; 3.4% gaps |
| `saturated_gateway` | No refusal; 1 million claims fail, and it lasts 8 s (b) | No refusal; 22,260 fail, or 1.1 million at full scale; 7.8 s | No refusal; 7.5 s |
| `handshake_backlog` | It lasts 10 s (b) | No refusal; 17 s | 17 s |
| `starved_releases` | The tour: 38% of the releases fail (b). None failed on three cores at 120,000/s | 45% | 69% |
| `busy_sale` | 30 and 30% of the quiet sale refused; 19,000 grants/s | 48%; 20,200 grants/s | 70% |

(a) One gateway and a third of the rates on three cores, where the generator missed its schedule. (b) Earlier runs on 16 cores, not repeated.

The simulated starvation is harsher: nothing is served during it, against a third of the load in reality. `machine_loss` meets its target, with stalls of 78 to 162 ms.
So does `machine_return`, which ran on a slightly later commit: it caught up in 2 s, with an unchanged p99. **That proves little:** followers, snapshots and elections cost no CPU time here, and a machine's replicas share no cores. Real stalls were 314 ms, and 1,536 ms for the tour.
`root_outage` barely passes: its slowest claims take 3.6 to 5 s, clients stop retrying at 5 s, and in one of six seeds, a tour, 397 claims fail.

Of the 24 variants of `shard_cpu`, 7 pass. All 8 with timeouts of 250 ms collapse, to a goodput of 0 to 48% and 30 to 93% gaps, and in the tour 31 to 59% of the releases fail at every timeout.
With such timeouts `handshakes` serves nothing and never recovers.

## The feedback loops, and a prototype of the controller

The prototype adds each part to 0.5.0 behind a switch. The simulator passes it the clients' timeout and each request's time in the socket directly, without a header or `SO_TIMESTAMPING`. Each figure is one seed.

| Part | Case | Without | With only this part |
|-|-|-|-|
| **Queue for at most 40% of the client's stated timeout** | `shard_cpu`, 250 ms | Goodput 48%, 74% gaps, no recovery | 100%, no gap, recovers |
| | `short_timeouts` | 10%, 79% gaps, no recovery | 70%, 1.6% gaps, recovers |
| Instead, lower the target by 40% per 100 ms while clients leave | Both | As above | 91% and 1.1% gaps; 69% and 1.5% |
| Schedule retries on a virtual clock, up to 5 s ahead | `shard_cpu`, 250 ms | As above | 54%, 15% gaps, recovers |
| | `shared_cores`, 2.5 s | 1.4 million refusals; normal after 9.3 s | 0.4 million; 11.6 s |
| | `starvation` | Over 20 s | 13.8 s |
| A connection's limit 100 times higher | `few_connections` | 591,000 timeouts, 1.6% gaps | None |
| Refuse by the time in the socket | `few_connections` | The same | None |
| | `gateway_cpu`, 2.5 s; 250 ms | Goodput 99%; 63% | **5%; 29%** |
| Instead, close such a connection unread, after its pending replies | The same | 685,000 and 829,000 timeouts | 102%; 76%. No timeout or gap |
| | With 2,000 connections, 250 ms | 46% | **10%** |
| | `handshake_backlog` | 21,000 claims fail | **64,000** |
| Releases in the confirmations' lane | `starved_releases`, the tour | 69% fail | 21% |
| No batch timeout | The same | | 23%; **none with both** |
| A lower limit for a sale with a larger share | `quiet_sale`; `busy_sale` | 91%; 48% refused | 2.9%; 20% |

With all but the adaptive target and the refusal by socket time, the six variants of `shard_cpu` that were run meet every target, as do four of five of `shared_cores`. For the tour with 250 ms that needs
the stated timeout in both lanes, which share one rate: with only the claims' lane limited, 88% of the releases failed.

| Suspected loop | Finding |
|-|-|
| The queue ignores how long clients wait | **Confirmed, and the cause of the collapse.** Nothing else ends it without gaps |
| The backlog in the sockets is invisible | Confirmed for few connections. Where the gateway's CPU is the limit, refusing that backlog is worse than serving it |
| Refusal work grows with the backlog | Confirmed on shared cores, as an amplifier |
| A batch's timeout ends earlier requests | Confirmed for releases. It has no part in the collapse, whose figures are identical without it. A second cause is that releases share the claims' lane |
| The extra work lowers the measured rate | Not isolated. The opposite error matters more: see the first item below |
| Balancing stops during a catch-up | Not testable without cores per machine. `LeaderPolicy::find_better_host` requires every replica to be healthy |

What the prototype does not solve:

1. **A link's rate is unknown until it is exceeded.** The prior of 1,000,000 claims/s admits the whole start of a burst. All timeouts of `short_timeouts` then occur in its first second,
   and `shard_link` keeps 4 to 5% gaps, or 33% for the tour. The window must grow from a measured rate, as in slow start.
2. **A gateway's own CPU.** Five times its capacity cannot be refused at 65 to 80% of the cost. Closing works for a few deep connections. Many shallow ones probably need the newest input served first,
   and handshakes a limit at the accept; neither was tried.
3. A quiet sale still has 0.8 to 1.1% refused. The refusals after the admission, listed below, ignore sales.

## A new loop

The reports of failed claims were logged outside any window, and sustained the overload of `short_timeouts` [until they got one](gaps-after-lost-answers.md#reports-during-an-overload). Every request that writes to the log needs a window.

## What the controller should replace

As of 0.5.0.

| Refuses | When | Verdict |
|-|-|-|
| `LaneAdmission::has_capacity` | The pending limit, its recent minimum, or `kMaxGatewayClaimCount` with an estimate of the queued refusals | Becomes the controller |
| `RequestDispatcher::try_repeat_refusal`, through `try_refuse_claim` | The previous request was refused, and every lane is full | Replace: it ignores the sale |
| `RequestLane::trim_queue` | The quota has shrunk | Replace with the deadline |
| `RequestLane::expire_requests` | Unsent with less than `kMinRemainingTime` left | The same |
| `ShardNode::start_run` | Less than `get_min_remaining_time` left | Keep, with the client's deadline |
| `RunBacklog::trim_runs` | `get_max_backlog_count` | Replace with the previous row |
| `SaleServer`, a new key | 1.25 windows wait for their blocks, or memory is unmeasured | Keep as a bound |
| `SaleServer`, a waiting claim; `Uplink::find_refusal`, other lanes and combiners | `kMaxWaitingClaimCount`; `kMaxPendingCount` | Keep as bounds on memory |
| `HoldServer::admit_return`; large lookups; `RequestServer`'s deferred requests and pages | Their own budgets | Keep; a refused release needs a retry time |

| Stops reading, in `ClientConnection::can_accept_request` | Verdict |
|-|-|
| `max_in_flight_count`, with its exemption for complete replies | Replace with the time in the socket |
| `max_total_in_flight_count` or half of `max_total_buffered_size`, above `reduced_in_flight_count` | Keep only the bound on memory |
| `RefusalLimiter`'s pause, and with it `is_throttling_clients`, `overload_end_time` and `throttle_end_time` | Delete, once `starvation` passes |
| `max_output_size`; an exclusive operation; a probe of the client; `ParseBudget` | Keep: none depends on the load of the shards |

The constants that go with them are `kMinRemainingTime`, `kContendedRefusalInterval`, `kMaxRefusalDelay`, `kSaturatedFraction`, `kMaxGatewayClaimCount`, `batch_timeout` and `kMinExpiryInterval`.
`kMaxQueueDelay` and `kTargetDelay` become upper bounds. `kPriorRate`, `kInitialQuota` and `kMinWindow`, which is 150 ms only from 13,653 claims/s on, must follow the first open item.
Of the four CPU samplers, that of `RefusalLimiter` goes; `RateController`, `WakeupPacer` and `raft::CpuMeter` stay.
