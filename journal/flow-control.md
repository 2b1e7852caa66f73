# Flow control

## Problem

In 0.1.0 a short disturbance at peak became a lasting overload ([overload-reproduction.md](overload-reproduction.md)). Claims queued
at every level without a deadline, combiners did the refusing, and the admission limit followed goodput, which an overload lowers.
Before this change the simulator's modes `excess`, `recovery` and `crossed` failed 9 of 10, 8 of 24 and 10 of 10 seeds.

## Design

A shard leader measures the requests that it starts per second of running or waiting for a core. Its window is 150 ms of that rate.
Parents divide the window by demand, gateways queue up to 500 ms of it, and everything else is refused at the gateway.

| Choice | Alternative | Reason |
|-|-|-|
| A fixed 150 ms | The minimum round trip plus a target delay | Not built. Under a standing overload a windowed minimum includes the queue, so it drifts upwards by the target in each period unless the sender drains the queue to probe. The price: with a round trip over 150 ms the peak rate falls in proportion |
| Division in proportion to demand | Max-min fairness | Not built. Proportional shares give every gateway the same wait, which is closer to one line of fans |
| Refusals count as demand | Only pending requests | With every queue at its limit, shares would never change, and a gateway that got busy late would stay at the floor |
| Runs of at most 64 requests with a bit mask | One slot per request | A combiner copies a run's bytes and splits a block with one call per run |

## Steps

Simulated, so exact for each seed. The limits are a granted p99 of 750 ms per attempt and 90% goodput.

| Change | `excess`, failing seeds | `recovery`, failing seeds |
|-|-|-|
| Windows, with a queue of 500 ms *behind* the window | 11 of 16; p99 754 to 930 ms | 6 of 16; p99 up to 1,138 ms, and 8,050 undelivered seats against a limit of 5,000 |
| 500 ms including the window; no sample across a suspension; slices of at most 4,096 | 2 of 24; 772 and 1,011 ms | 4 of 24, all after starvation |
| Refuse the newest queued claims when a quota shrinks; weight CPU samples by their duration | 0 of 32 | 0 of 32 |

`crossed` passed from the first step, through routes per lane.

## Wrong guesses

- A paused leader took its pause for idle time, and came back with the window of a leader that has measured nothing.
- Any gateway may absorb a burst while the shard has room, because a hot gateway's share lags its demand by a round trip. At ten times
  the capacity every gateway did so at once, for the 50 ms until the quota arrived. Hence the trimming.
- The simulator first charged nothing for claims that a flush took from the backlog, which flattered the result. It does now.
- A gateway admitted more claims than the 262,144 requests at which it stops reading, so a flood during an outage got no replies
  instead of refusals. A fault test caught that; a gateway now admits 196,608.

## Hedging

The reproduction found that hedging was not the cause of the collapse. It stays, in a form that cannot add to an overload: a gateway
leaves a silent combiner early only if both copies of every claim fit its window, and a refusal from a replaced parent is ignored.

## Refusals wait in line too

The simulator has no connections, so it missed this. Replies keep their connection's order, so a refusal waits behind the claims that
were queued before it. With 8 gateways and one shard that serves 2.9 million claims/s, a gateway held half a second of refusals, reached
its limit of requests in flight and stopped reading. Clients timed out, and their grants became gaps.

| Offered, million/s | Granted p99 per attempt in ms; gaps. Three runs | With only the window admitted while refusals would fill the reply queues. One run |
|-|-|-|
| 7.5 | 2,340, 2,296, 2,356; 121,000 to 204,000 | 463; 0 |
| 15 | 2,462, 2,458, 2,457; 553,000 to 692,000 | 673; 0 |
| 15, with three attempts | 2,513, 2,520, 2,501; over 1 million | 2,179; 56,000. The gateways' own cores are saturated |

Our first version counted refusals against every queue, however small. That shortened the loop of clients that ignore `retry_after_ms`:
in the starvation test they made 2.3 to 5.3 million retries instead of 0.9 to 2.2, and a `recovery` seed failed.

## Refusals on a shared core

`test_cluster_recovers_from_starvation_under_retries` puts 16 gateways and every other node on one core, with clients that ignore
`retry_after_ms`. It failed in 2 of 4 full runs: the core refused 1.3 million retries/s and granted about 170,000/s of the 353,000
offered. We first blamed the other tests and ran it alone, which was a wrong guess: it failed alone too. Sixteen gateways have eight times the
scheduler weight of two leaders, and nothing bounded their CPU time for refusals, so a large backlog of such clients sustained itself.

`RefusalLimiter` bounds it, but only while the gateway waits for a core for longer than it runs. The table gives the gateways' and
the shards' share of the core from 0.5 to 3 s after the starvation, at 60% of the capacity. Steal was 17 to 42%, too much for goodput figures.

| Limit per gateway | Gateways | Shards |
|-|-|-|
| Closed-loop clients, no refusal | 0.22 to 0.29 | 0.43 to 0.53 |
| None | 0.43, 0.42, 0.30, 0.39, 0.38, 0.39 | 0.33, 0.33, 0.38, 0.36, 0.34, 0.30 |
| 10,000 refusals/s | 0.35, 0.34 | 0.37, 0.38 |
| **2,500 refusals/s** | 0.27, 0.27, 0.28, 0.28 | 0.43, 0.36, 0.37, 0.41 |

- A lower priority while refusing is not possible: an unprivileged process cannot raise it again.
- Pausing a connection at its first refusal would also stop the well-behaved clients beside a flood. Hence the debt per connection.
- The price: on a contended core, excess requests wait unread in their sockets, so their refusal can take longer than 1 s.

With the limiter the test still failed in 2 of 3 runs of the whole suite, but now for another reason. It offers half of a capacity that it
has just measured, and other tests slow its core down, presumably through shared hardware threads and caches. The table gives the second
by which the backlog was gone, for four copies at a time without steal. The nodes had 92 to 100% of their core where that was read.

| Beside it | Second | The test needs |
|-|-|-|
| Nothing | 5, 6, 7, 6 | About 11 |
| The saturation tests, started after the measurement | 11, 10, over 13, over 13; 10, over 13 | |
| The same, without `CommitMeter` | 9, 13 | |

In separate alternating runs, the saturation tests lowered the measured capacity from 872, 843 and 739 thousand/s to 505, 485 and 548.
Five more runs alone cleared the backlog after 7 to 10 s and passed. The code without the limiter failed only 1 of 6 runs alone, so the test is a weak
guard for it. It now runs alone, with its load and limits unchanged. No test covers a lasting loss of capacity with such clients.

## Equal shares of the in-flight limit

`test_retry_storm_during_an_outage_is_refused` saw replies after 3.2 to 3.4 s. Once a flood held the gateway's 262,144 requests, every
other connection was limited to 16. A client with 100 claims/s then had its 17th claim read only after the first had timed out. A
connection may now hold as many requests as all together leave unused, which is the dynamic threshold of shared switch buffers
(Choudhury and Hahne, 1998). Thirty-two flooding connections hold about 7,900 each, and leave as many for any other.

## After an overload

About 1% of the seeds of `recovery` and `excess` missed a target. Every change shifts the runs, so we traced each cause instead of
measuring each fix alone. Together they took `recovery` from 6 failures in 400 seeds to 0 in 600, and `excess` from 3 in 400 to 0 in 200.

| Symptom | Cause | Fix |
|-|-|-|
| Duplicates during any stall, with `hedge_delay_ms = 30` | A parent may hold an echo for 30 ms, so children left healthy combiners | A combiner echoes within half of the hedge delay |
| One claim of 55 ms at each gateway, 1 s later | On the return to the preferred parent, the last answers waited for the backup interval | They leave at the child's previous rate |
| The same, or a few refusals, on a link that had been idle (suspected, not traced) | It kept the overload's round trip and its minimal quota | The batch clock forgets round trips after 500 ms, and a parent repeats a minimal quota every 100 ms |
| Latencies over 1 s and 71% goodput, when a leader changed under retries | Its first window is a guess. The claims sent under it queued in combiners and in its backlog until their clients left | Both refuse what exceeds two thirds of the pending limit, newest first |
| Gaps of clients that had only heard `overloaded`, after that fix | The refused claim was a second copy | A refused copy is `unavailable` |
| 5,053 gaps after a pause of the root, against a limit of 5,000 | A leader let 1.5 windows wait | 1.25 windows |
| A new leader is silent for 200 ms | Its first slice was 4,096 claims at any speed | Slices start at 256, and double while they take under 19 ms |

## A shard that its disk or network limits

The capacity came from CPU time alone. On separate machines the replication links were the limit, and claims waited for over 1 s
([separate-machines.md](separate-machines.md)). The mode `low_bandwidth` reproduces that: a shard's disks or links carry 20,000 claims/s,
and its core could serve several times as many. Before the fix 13 of 16 seeds failed, with cores 2 to 10 times too fast: granted p99 was
1.2 to 1.9 s, up to 82,000 gaps remained, and two seeds never recovered.

`CommitMeter` limits the quota to the rate at which the log commits, but only while entries queue, since that rate is otherwise the
goodput. An entry has queued if it takes 50 ms longer than a commit without load.

| Option | Outcome |
|-|-|
| Count waiting for the log as busy time | Not built. A log with a long latency is always busy, so its window would shrink to the floor |
| Base latency as a minimum over recent commits | Not built. It includes a standing queue, and drifts upwards |
| Slow start from the floor | Not built. It costs round trips at the start of an on-sale |
| Little's law for single entries | 16 of 60 seeds failed. With group commit one entry's rate is off by a factor of 2 or more, so the rate is now an average over 500 ms |
| Learn the base from any entry with few claims ahead of it | The base rose to 600 ms, because such an entry can share its sync with a burst |
| A pending limit of 500 ms, as for the core | 13 of 130 failed, most just above 750 ms: one sync can hold a whole window. It is now 350 ms |

The limit shows only once it is exceeded, so the first burst can log the core's whole window. The mode therefore has cores 2 to 5 times
too fast, and its latency targets start 1 s after the onset; no gap is allowed at any time. With cores 10 times too fast, an earlier
version left gaps at the onset in 2 of 60 seeds, and we did not repeat that.

Two weaknesses remain. If the latency of all three replicas rises above 150 ms under a high load, the window first shrinks to the floor,
which takes seconds, and only then does the meter learn the new base. A slow link from the combiners to the leader is not measured.

## One controller

The sections above describe 0.2.0. Its `CommitMeter` took a longer latency for a queue, and its window ignored distance. All figures below are
from the simulator. Before the change, `latency_step` failed 24 of 24 seeds and `zones` 8 of 24.

`RateController` takes the lower of the CPU rate and the log's bandwidth, and its window covers 150 ms plus the latencies without load.
`LogMeter` tells a queue from latency by an experiment: when a commit is overdue it drains the log and commits one small entry.

| Step | Outcome |
|-|-|
| Drain and probe, with the bandwidth as the highest rate of a single commit | `latency_step` 0 of 40, `zones` 1 of 60, `low_bandwidth` 3 of 60. One commit's rate was up to twice the bandwidth |
| The bandwidth as an average over 500 ms, and 350 ms of pending claims while the log limits | `low_bandwidth` 0 of 150, `zones` 5 of 150 |
| A window of the base latency plus 150 ms | In the unit test, a step from 160 to 300 ms is too small for a probe and left the window at 311 ms. It now covers every latency that causes no probe |
| No round-trip term in the batch interval ([batching.md](batching.md#the-granted-interval-alone)) | `zones` 1 of 60, with 2,703 gaps: the first burst queued 792 ms in the log |
| Slow start, from the rates of single commits | `zones` 1 of 250, without gaps; `low_bandwidth` and `latency_step` 0 of 100 |

The bandwidth limits the pending claims only after the log has been saturated for 500 ms. We first judged that by the
children's demand, which a pyramid counts once per parent; 1 of 600 `peak` seeds then kept a limit from one slow sync. The delay is needed because one slow sync would otherwise cause refusals, as it did in 117
`peak` seeds. The price shows with zones 70 ms apart and a saturated log: the limit arrives 1.4 s after the onset, and the claims admitted until then
took up to 1.2 s. Not built: a slow start instead of the probe, which cannot notice that the base latency has risen.

Each rule that refuses was then turned off alone.

| Without | Failing seeds |
|-|-|
| The gateway's trimming | 2 of 120 `recovery`, 1 of 16 `excess` |
| The leader's trimming | 2 of the 4 `recovery` seeds that fail without it and the combiner's (of 283) |
| The combiner's trimming, which is now removed | 0 of 600 `recovery`, as with it |
| The leader's limit on waiting claims | 3 of 102 `recovery` |
| The leader's deadline | 1 of 120 `recovery` |
| The shorter pending limit of a saturated log | 2 of 60 `low_bandwidth` |

Admission no longer measures round trips, since the quota now includes them. Hedging, with its test for room in the substitute's window, became the lower
bound of one measured timeout per link.

## Distant zones with a saturated log

In one sixteenth of the `zones` seeds, the zones are 70 ms apart and the log is the limit. A claim then takes 350 to 460 ms without any queue. We forced
that case; each row has three replicas unless it says otherwise.

| Change | Cause that it removes | Failing seeds |
|-|-|-|
| None | | 19 of 40 |
| Only: combiners trim their queues again, by the gateways' rule | Claims sent under the core's window waited in combiners once the log's window applied | 4 of 40 |
| Only: the limit applies at the first late commit after the probe, 500 ms after the first late entry | It waited for 500 ms after the probe, although the drain had already taken 400 | 2 of 40 |
| Both | | 0 of 60 |
| The limit lasts while the demand exceeds its window, and a child's pending limit covers its window | With five replicas, a pending limit of 363 ms on a path of 450 left the log less than half full. The limit then ended, and p99 was 1,889 ms | 7 of 150 with five |
| The drain's own commits count, if the late ones span 150 ms; after a single stall they commit together | The commit after the probe came 250 ms too late | 0 of 200 with five |

Claims from the first second of such an overload still take up to 1.5 s. On such a path, a limit that has become too low grows by only about a tenth in 500 ms
while the demand exceeds it.

## No path

With 4 of 40 gateway hosts cut from one shard, 5,722 attempts timed out. A gateway has three parents, and we infer that some had all three on the cut
hosts, because `plan` breaks ties between backups by index. Such a gateway cannot tell its cut from a dead shard, and must stay ready for the latter, or a
load balancer would lose every gateway. The root's frames therefore name the shards that it hears from. Not built: a relay through another combiner.

About 1.5% of the `no_path` seeds refused up to 123 ms late. The three that we traced had two levels of combiners. An idle combiner sent a heartbeat every 500 ms,
so it offered a lost shard for up to 700 ms, and the claims tried one such combiner after another. A parent that has received a claim in the last 500 ms now
asks its combiners for a heartbeat every 50 ms. Busy combiners send more than that anyway.

## A burst on a long path

Eleven of 4,000 `zones` seeds had a granted p99 of 750 to 799 ms. In seed 403 a claim takes 460 ms without a queue, and 550 ms during the overload. Only the claims
of its first 50 ms were late. Every level gave each child its whole pending limit, so the gateways queued twice what the shard allowed. The shard's division reached
them about 230 ms later, across three links, and a claim that had waited that long still needed a whole window.

The table has the seeds with zones 70 ms apart at ten times the capacity: seed 403, and the 191 among the first 3,000.

| Change | p99 of seed 403, ms | Highest of the 191 |
|-|-|-|
| None | 793 | At least 793 |
| A child's limit is its window plus the parent's queue (pending limit minus window) | 782 | |
| **M**: the margin for trimming is an eighth of the queue, not of the pending limit | 739 | 750 |
| M at gateways only | 777 | |
| M, and a child's limit excludes the others' demand | 711 | 751 |
| **Q**: a combiner's limit is its share, or the parent's queue if that is larger | 719 | 721 |
| **M and Q** | 676 | 676 |
| M and Q, with Q for gateways too | 646 | 660 |

The last row is the best here, but we did not take it. A long path leaves no queue, so a busy gateway among many quiet ones would refuse at every fluctuation. Q has
a smaller form of that price: on such a path, a sudden burst below one combiner can be refused until the next quota, although the shard has room. The simulator's gateways
have equal loads, so neither is measured. Not built: trimming by a claim's age, which would also refuse the claims that wait out a failover.

Seed 2406 then failed for another reason, at 800 ms. `LogMeter` measured the bandwidth over the drain alone, whose first commit was mostly complete at its start, and got
29,400 claims/s. The excess caused a second probe, which got 31,700.

| The measurement starts | Highest p99 of 273 seeds with a saturated log at 70 ms; with five replicas | |
|-|-|-|
| With the drain | 800; 687 | |
| At the first late entry's proposal | 641; 633 | 24% too low in the unit test of a standing queue |
| **After the last commit without a queue** | 680; 705 | 22,500 to 22,900 claims/s in four traced seeds |

## Refusals after a stall

A stall of 500 ms at 65% load leaves a backlog that the shard serves in 325 ms, so it should cause no refusal. We ran 160 `recovery` seeds with that duration.
Each cell has the runs with a refusal, and the refusals; each row adds to the one above.

| Change | Root paused, 28 runs | All shard replicas, 33 | One combiner, 34 | One leader, 41 | Starvation, 24 |
|-|-|-|-|-|-|
| M and Q | 23; 21,437 | 6; 7,174 | 1; 16 | 0 | 23; 47,541 |
| Any child may queue what is unused | 22; 19,485 | 0 | 0 | 0 | 19; 30,152 |
| No CPU sample while claims wait for longer than a window | 0 | 0 | 0 | 0 | 16; 26,693 |

- The pending limit was divided by demand as soon as the demands exceeded the *window*. After a stall the reports arrive one by one, so a child with an old
  demand got a small limit for a moment, and its gateways trimmed their queues.
- A leader that waited for the root still started a few claims, because the children's shares vary, and so counted as idle. The prior moved its rate from 19,000 to
  53,000 claims/s and back. It then held more than 1.25 windows, and each refusal opened a gateway's window for the next claim.

Starvation does lower the capacity, so we left those refusals. Not built: deferring claims at the leader's limit instead of refusing them, which would block retries and
confirmations throughout an outage of the root.

One limit remains, by calculation. A gateway holds 393,216 claims, divided equally among the shards. At 1 million claims/s per gateway, it refuses after a stall of 390 ms,
whatever the shard could serve.

With these changes, at d963d56, none of 20,425 new seeds of the 14 slow modes failed. A third of them had five replicas.
