# The whole-cluster simulation

**Problem.** The protocol has four roles, two of them replicated, whose failovers overlap. A real cluster runs a
few fault schedules a minute and cannot repeat one. The simulation runs the production code of a whole
cluster from a seed; [docs/testing.md](../docs/testing.md) describes it. Times below were taken on a
32-core machine that other jobs were loading, so they are provisional.

## Choices

| Question | Choice | Why |
|-|-|-|
| Where to observe | At the gateway's `ClientPort` and at each write to a client, never inside a replica | The checks survive changes of the protocol, and the intervals are the tightest that a client can see. Replica state is checked by the simulation of one Raft group |
| Network model | TCP connections, not datagrams | The tree relies on order within a connection. Free reordering would report bugs that cannot happen and hide the ones around half-open connections |
| When to flush | Only after input and at the returned time | Periodic flushing would hide missed wakeups |
| Size of a run | About 20 nodes, under 150 keys, requests and faults clustered around a few burst times | 13 ms of CPU a seed. Rare large modes reach what small runs cannot: `peak` (about 0.7 s) saturates the pacing, and `overload` (about 7 s) fills the queues |
| Liveness | Separate modes with one fault, in which no request may fail | Under overlapping faults `unavailable` is always allowed, so a missing failover passes |

The first 200 seeds passed, which said little. Mutations were the useful measure of the checker, and they
found a bug in it (below).

## Bugs found in the system

| Bug | Found by | Fix |
|-|-|-|
| A read that raced a `delete` of its sale waited for its deadline and got `unavailable`: shards do not answer a settle round of a deleted sale | 18 of the first 10,000 seeds, 4 of them without any fault | The root refuses the round's readers when the sale is deleted or fails |
| After the root lost three disks, a repeated `PUT` created a forgotten sale again and sold seat 1 twice | `loss` mode, 9 of 10,000 seeds of all modes | A root that has lost commits refuses new sales for good |
| That fix alone left 14 of 10,000 `loss` seeds. The command that stopped one sale raised the directory version, and the command that stops the others then saw no loss | The same | Any sign of loss stops every unfinished sale. A ledger of an unknown sale is such a sign |
| After a root rollback, a read could finish between the detection and its commit, with a count below the acknowledged one | The real-cluster fault tests first; then 12 of 439 `loss` seeds, once they checked reads | The leader refuses reads from the detection on |
| A rolled-back root answered `unknown_sale` to a winner's retry | The real-cluster fault tests | `data_loss` for every name or id that it does not know |
| A leader that kept its quorum but lost the root, a shard or all combiners stalled claims for as long as the cut lasted | The real-cluster fault tests, and 12 of 476 `cut` seeds | The handover below |
| A retry of a seat whose receipt the leader had not committed yet got no receipt of its own. After the first gateway and the leader failed, the seat stayed unconfirmed although the retry had delivered it | 1 of 100,000 seeds | A third bit for each seat says whether its acknowledgement is committed |
| A deposed shard leader regained its quorum when both peers lost their disks. It had logged another key at an index that its successor had served, so the lengths matched and a seat was issued twice | 1 of 100,000 seeds (`loss` mode) | The root's `Welcome` names the highest term that has joined it, and an earlier leader then takes no new blocks |
| After a root rollback and a crash of every node, seats that the ledger export had shown were renumbered: the shards had not logged their blocks yet | The real-cluster fault tests | A settle round waits until its prefix's blocks are logged |

No seed has broken one of the five promises while each group lost at most one disk at a time.

Two failures in `loss` mode were first excluded. With shard faults allowed at the moment of a root loss, 1 of
10,000 `loss` seeds issued a number twice. The name of a deleted sale was reused in 1 of 20,000.
[root-ticks.md](root-ticks.md) describes their fix and the exclusion that remains.

## Runs of 100,000 seeds

| Run | Failed seeds |
|-|-|
| 1 | 5, all by the busy-loop check |
| 2, after the handover and the `cut` mode | 2: the uncommitted receipt, and the check of terms |
| 3 | 1: the deposed shard leader |
| 4 | 0 |

Each change of the protocol or the scenario changes the runs that it affects, so these are not four
passes over the same schedules. The last bugs appeared once in 100,000 seeds; more seeds may find more.

## Every mode at 0e9c1c7

A first run of 10,000 seeds per mode, at fd0b2e9, had 43 failures and no wrong answer. It led to three fixes.

| Failure | Cause | Fix |
|-|-|-|
| New claims timed out in a healthy cluster, a few seats before the sell-out (4 `overload` seeds, 1 traced to this cause) | Held claims were logged without a lookup. After a failover 10,800 were duplicates, and with 10 seats left they drained at 10 per commit. The first guess, a leak in the count of proposed seats, was wrong | Every key is looked up while claims are held |
| A loser got `unavailable` when its shard changed its leader | Its claim was sent before the filter arrived | It gets the filter's answer |
| So did a winner | The gateway failed claims as soon as their shard had no leader | It does so only in an outage ([filter-transfer.md](filter-transfer.md#shards-without-a-leader)) |

Seeds 1 to 100,000 of each mode then took 194 core-hours at 0e9c1c7. No check, workload or seed was changed, and of these 220 failures only the three of `loss` are fixed.

| Mode | Count | Failure | Seeds, or the first few |
|-|-|-|-|
| `loss` | 3 | **Two live holders of a seat** (below) | 10029, 42062, 73522 |
| `peak` | 117 | `overloaded` under a single fault (below) | 1818, 1969, 3229, 4248, 5067, 8070 |
| `recovery` | 22 | Granted p99 of up to 911 ms after starvation, against 750 | 9923, 14573, 15634, 16954, 74400 |
| | 21 | Up to 16% more undelivered seats than a window; 19 after a pause of the root, 2 after starvation | 4698, 7280, 8365, 14321, 53770 |
| | 10 | An election more than 500 ms after starvation has ended | 40998, 52311, 52797, 53941 |
| | 5 | p99 of 46 to 53 ms after the recovery, against 8 to 12 before | 70, 62615, 66744, 90999, 97549 |
| `overload` | 21 | After the sell-out, a claim gets `unavailable` at once, within 18 ms of the cluster becoming healthy. The gateway has probably not heard of the new leader yet | 3381, 6778, 10416, 23572 |
| | 2 | A retry of the final audit gets `overloaded`, which the audit reports as a seat that was not returned | 56794, 87009 |
| | 1 | A read gets `unavailable` after the faults; not analysed | 15574 |
| `mixed` | 1 | The same | 99675 |
| `slow_disks` | 11 | The leader changes although all three disks are slow | 823, 9945, 11105, 23843 |
| `low_bandwidth` | 4 | p99 of 64 to 83 ms after the recovery, against 12 to 23 before | 32545, 40034, 67387, 93067 |
| | 1 | Granted p99 of 767 ms, against 750 | 97212 |
| `none` | 1 | A leadership transfer without a fault; not analysed | 34933 |

`single`, `cut`, `excess`, `crossed`, `slow_leader` and `lost_gateway` passed every seed.

**Two holders.** In all three seeds, a shard leader of term 2 is replaced in term 3. Its successor commits a release, and the root offers the seat
to another key. Both other replicas then get disks from term 2 before the old leader has stepped down, and it regains its quorum. The root's
session belongs to the successor, but nothing tells the old leader, so it never joins again and the checks of `JoinReply` do not run. It grants or
confirms the released seat. The root now sends `SessionEnd` to the leader whose session it replaces, which stops serving and
transfers its leadership. The three seeds then end in `data_loss`. With that change, seeds 1 to 100,000 of `loss` and 1 to 20,000 of `mixed`,
`single` and `cut` pass; the other modes were not repeated. It cannot cover a leader that does not hear the root.

**`CommitMeter`.** The three `peak` seeds that were traced have one slow disk, and the meter lowers the pending limit before any handover. The first six
pass without that limit, which `low_bandwidth` needs. The meter also takes a longer commit latency for a queue. In the model of its unit test, at
200,000 claims/s, a step from 2 ms to 200, 300 or 500 ms keeps the window below the demand for about 11, 7 and 7 s. After a step to 160 ms
it is still a third of the demand 30 s later, because it never reaches the floor at which the meter learns a new base.

## Every mode at 0cc7eb8

This sweep is a hundredth of the previous one, so it cannot show that the rarer failures above are gone. Each mode ran from seed 1.

| Modes | Seeds each | Failed |
|-|-|-|
| `mixed` | 4,000 | 0 |
| `single`, `cut`, `none`, `loss` | 2,000 | 0 |
| `recovery`, `balancing` | 200 | 0 |
| `shared_cores`, `slow_disks` | 100 | 0 |
| `excess`, `low_bandwidth`, `latency_step`, `slow_leader`, `crossed`, `lost_gateway` | 50 | 0 |
| `peak`; `overload` | 200; 20 | 143; 8 and 11: a filter arrived too slowly. All three pass since d4d42fa |
| `no_path` | 200 | 106, 164, 168: refusals began up to 121 ms late; not traced |
| `zones` | 150 | 108, 146: granted p99 of 882 and 1,006 ms; not traced. Seed 197 missed it by the [late limit](flow-control.md#one-controller) of a saturated log |

One variant of `tools/run_random_timing` passed 900 seeds. Three checks were wrong, and are replaced: a cluster counted as healthy before a gateway could
hear of its leader, the audit did not repeat a retry that got `overloaded`, and a residual backlog on one of two shards had too little time to drain.

Two models were wrong at first. On shared cores, one burst of gateways slowed a leader's whole slice, so no interval could pass. With wakeup
pacing, clients were read only at a tick that found their gateway awake, which failed 4 of 400 `recovery` seeds.

## Every mode before 0.3.0

Each mode ran from seed 1, in parallel chunks, so the last few chunks of a row can be missing from its range. Only five modes reach the target of 100,000 seeds, and only
with three replicas; the others would take about 300 core-hours. Neither commit has the later change to the allocation of a shared filter, and 6da95a7 lacks the fix for merged reads below.

| Mode | Commit | Seeds, three replicas | CPU s per seed | Failed | Seeds, five | CPU s per seed | Failed |
|-|-|-|-|-|-|-|-|
| `cut` | 60c6dd0 | 100,000 | 0.017 | None | 40,000 | 0.032 | None |
| `loss` | 60c6dd0 | 100,000 | 0.014 | None | 40,500 | 0.026 | None |
| `mixed` | 60c6dd0 | 100,000 | 0.02 | None | 40,000 | 0.037 | None |
| `none` | 60c6dd0 | 100,000 | 0.018 | None | 40,000 | 0.032 | None |
| `single` | 60c6dd0 | 100,000 | 0.017 | None | 39,500 | 0.031 | None |
| `peak` | 60c6dd0 | 1,425 | 0.4 | None | 875 | 0.46 | None |
| `overload` | 60c6dd0 | 285 | 3.3 | None | 165 | 3.3 | None |
| `balancing` | 6da95a7 | 1,675 | 0.2 | None | 1,000 | 0.33 | None |
| `crossed` | 6da95a7 | 1,675 | 0.26 | None | 1,000 | 0.36 | None |
| `slow_disks` | 6da95a7 | 1,675 | 0.17 | None | 1,000 | 0.23 | None |
| `latency_step` | 6da95a7 | 1,650 | 0.39 | None | 1,000 | 0.49 | None |
| `lost_gateway` | 6da95a7 | 1,650 | 0.28 | None | 1,000 | 0.4 | None |
| `no_path` | 6da95a7 | 1,650 | 0.35 | None | 1,000 | 0.55 | None |
| `shared_cores` | 6da95a7 | 1,650 | 0.22 | None | 1,000 | 0.26 | None |
| `slow_leader` | 6da95a7 | 1,650 | 0.21 | 1502 | 1,000 | 0.27 | None |
| `zones` | 6da95a7 | 1,625 | 0.9 | 403, 1442, 1485 | 950 | 1.1 | 510, 652 |
| `recovery` | 6da95a7 | 1,600 | 0.69 | None | 975 | 0.83 | None |
| `excess` | 6da95a7 | 660 | 0.73 | None | 400 | 0.82 | None |
| `low_bandwidth` | 6da95a7 | 330 | 1.2 | None | 200 | 1.6 | None |

The `zones` seeds had a granted p99 of 755 to 793 ms against 750, at ten times the capacity. The `slow_leader` seed had a p99 of 51 ms after the recovery, against 11 before and a
limit of 42. Both causes were fixed later: see [flow-control.md](flow-control.md#a-burst-on-a-long-path) and [slow-leader.md](slow-leader.md#the-start-of-the-240-ms).

The sweeps before this one found these failures. `recovery` seed 70 already passed.

| Seeds | Cause | Fix |
|-|-|-|
| `zones` 108, 146, 197; with five replicas also 14 and 192 | The log's rate limit came late, left a queue in the combiners, or ended under load | [flow-control.md](flow-control.md#distant-zones-with-a-saturated-log) |
| `recovery` 43, with five replicas | Goodput of 81% under a new leader, probably from a queue in the combiners | It passes with the first two of those changes |
| `no_path` 106, 164, 168 | Idle combiners offered a lost shard | [flow-control.md](flow-control.md#no-path) |
| `single` 31572 | After a gateway's pause, a new read merged with an expired one and got `unavailable` | Reads merge only if their deadlines are within 500 ms |
| `mixed` 12683 | The check expected a correct `granted_at` 27 ms after the correction of several clocks, within one heartbeat interval | It starts two heartbeats after the cluster is healthy |
| `none` 34933 | The check counted a handover at startup, by a shard leader that had not reached the root yet | It starts when every shard leader has |

With `--replicas 5`, 81 of the 90 mutations at 685d885 are detected. The simulation of one group runs an eighth as many seeds with five replicas, and we did not try more. Not detected are
`hold_partial_offer_after_close`, `replaced_leader_confirms`, `raft_replaced_leader_resumes`, and `raft_restart_` followed by `campaigns_below_floor`, `ignores_election_id`,
`keeps_term`, `ready_before_term`, `vote_unspent` and `votes_below_floor`.
[five-replicas.md](five-replicas.md#undetected-mutations) has the causes and the fixes.

## The handover

A shard leader that has lost the root cannot tell whether the root is down or the link is cut.
Transferring blindly would add a shard failover to every root failover, so followers report what they
reach in a flag byte of `AppendReply`, and the leader hands over only to one that reaches more.

| Version | Result |
|-|-|
| None | 2.5% of `cut` seeds stall until the cut ends |
| A child's search for a leader expires 100 ms after its last probe | No `cut` seed fails, but 78 of 526 single faults other than drains come with a transfer. The flag outlived an election by 100 ms plus a 40 ms heartbeat, against a delay of 150 ms, and root leaders passed the role back and forth |
| The child also withdraws the search at once (chosen) | 15 of 874. In 12 the fault is an isolation (in the one traced, the isolated leader itself tries the transfer); the other 3 follow a silent failure of the root leader, which shard replicas notice at different times |

Over 3,000 `cut` seeds the longest stall is 589 ms of simulated time, and 3 exceed 500 ms. Over 3,000
`single` seeds it is 142 ms after a crash, 321 ms after a pause or isolation, and 785 ms with a slow disk.
These runs have hops of up to 8 ms and syncs of up to 10 ms.

## Bugs found in the simulation

- The check that winners hear before the alarm never ran: another check recorded the alarm first. The
  mutation `alarm_before_winners` survived 3,000 seeds, and now fails within ten.
- The busy-loop check (20 immediate flushes without input) failed 5 of 100,000 seeds. In the one traced, a replica
  was applying a backlog in the tiny batches that the scenario had set, and advanced with each flush. With
  such batches the limit now grows by the replica's commit index; otherwise it is unchanged.
- The check that no leader changes without a fault read the term of one replica, which could lag after
  `init` (1 of 100,000 seeds). It now reads the highest term of each group.
- After a loss of two or three disks, replicas can hold different histories. A rejected frame or a failed
  assertion is then the intended way to stop, so that mode closes the connection or stops the replica.

A mutation that skips the shard leader's ReadIndex in a settle round survived 3,000 seeds and is not kept.
The root accepts replies only from the latest shard leader that has joined it, which hides most effects.

## The cost of a seed

The checker searched ordered maps several times for each claim, and the scheduler kept every waiting retry in one heap. A request now
carries its key's history, the keys are in a hash table, and later events wait in a timing wheel. The runs are unchanged: 150 seeds gave
the same statistics. The table has CPU seconds per seed on a loaded machine; the first column is from 2 to 8 seeds.

| Mode | Before | After, with `GLIBC_TUNABLES` for huge pages and a larger thread cache, which give about 15% |
|-|-|-|
| `overload` | 12 | 3.1 |
| `recovery` | 4.2 | 1.0 |
| `excess` | 3.3 | 1.1 |
| `peak` | 1.4 | 0.48 |
| `crossed`, `lost_gateway`, `slow_leader` | 0.8 | 0.33 to 0.46 |
| `mixed` | 0.025 | 0.024 |

jemalloc was no faster than those tunables. The remaining profile is flat.

At 5f333bb, the release's code, 32,528 seeds with groups of three passed: the first 5,000 or 10,000 of the five fast modes, and the first 64 to 300 of the others. They include none of the six failing seeds.

## A build for sweeps

100,000 seeds of every mode cost about 260 core-hours. The profiles showed cache misses in the checker's key table (20% of the modes with an excess load), `malloc`
(10 to 25%), the scheduler (10%), and in `overload` an insertion into the middle of the gateway's task deque (13%), which was waste in the product itself.

On the loaded machine, one binary's CPU time varied by 50% between runs, and the first comparisons were useless. Running all candidates at once on one core gave the
same ratios within a few percent. The table has user CPU seconds for one seed of each mode, averaged over 3 to 40 seeds. Each row includes those above it.
Every row has the same statistics and the same digest of all frames, which `--statistics` now prints.

| Change | All 19 modes | Gain | `overload` | `low_bandwidth` | `mixed` |
|-|-|-|-|-|-|
| None | 11.4 | | 3.47 | 1.55 | 0.030 |
| Tasks in a map; keys hashed by their number; no copies of a claim in callbacks; no second thread, and so no atomic reference counts | 9.6 | 17% | 2.65 | 1.30 | 0.028 |
| Retries reuse and prefetch their history; 32-bit steps; contiguous events; no `get_status` for each frame | 9.0 | 6% | 2.61 | 1.09 | 0.027 |
| Prefetching in the final audit | 8.7 | 3% | 2.38 | 1.08 | 0.028 |
| mimalloc on huge pages, only in `tools/run_sweep` | 6.9 | 21% | 1.62 | 0.79 | 0.027 |

The total speedup is 1.7. Profile-guided and link-time optimization of the whole binary gained another 9%, much less than we expected, and was in `tools/run_sweep` at first.
At 88431ac that build failed every seed: in `Link::push_segment`, g++ 12.2 loaded `Timer::event_time_` before the store to it, so no frame arrived. We first suspected
the new scheduler, and then the type punning in Boost's `flat_map`; the disassembly cleared both. We did not reduce it to a test case. The tool now uses the release build.

The rest of the profile is flat, and a third to a half of it is protocol code; the largest function is `Uplink::flush`, with 12% in the cheaper modes.

| Not kept | Result |
|-|-|
| clang 14 with its own profile | As fast as GCC, but a seed gives another run, probably because random draws are arguments of one call |
| `-march=native` | Not measured alone. On the unchanged sources, a profile-guided build with it gained only 6% |
| tcmalloc; glibc's `malloc` with huge pages and a large thread cache | 16% and 18% slower than mimalloc |
| Our own LIFO free lists by size class | 2% faster than mimalloc, which does not justify the code |
| Linked lists as the timing wheel's buckets | Following them missed the cache, for 5% of the time under an excess load |

## Every mode at 88431ac

This is the code of 0.3.0. `tools/run_sweep` ran each mode from seed 1, for 769,141 seeds in 18.5 core-hours. Only the five fast modes reach the target of 100,000 seeds, and only
with three replicas; the other 15 would take about 175 more core-hours.

| Mode | Seeds, three replicas | CPU s per seed | Failed | Seeds, five | CPU s per seed | Failed |
|-|-|-|-|-|-|-|
| `balancing` | 15,110 | 0.2 | None | 1,000 | 0.35 | None |
| `crossed` | 12,488 | 0.24 | None | 1,000 | 0.33 | None |
| `cut` | 100,000 | 0.019 | None | 20,000 | 0.037 | None |
| `excess` | 5,808 | 0.52 | None | 1,000 | 0.59 | None |
| `latency_step` | 9,261 | 0.32 | None | 1,000 | 0.38 | None |
| `loss` | 100,000 | 0.015 | None | 20,000 | 0.031 | None |
| `lost_gateway` | 12,251 | 0.25 | None | 1,000 | 0.37 | None |
| `low_bandwidth` | 3,553 | 0.85 | None | 1,000 | 0.96 | None |
| `machines` | 14,365 | 0.21 | 11929 | 1,000 | 0.39 | None |
| `mixed` | 100,000 | 0.021 | None | 20,000 | 0.043 | None |
| `no_path` | 8,870 | 0.34 | None | 1,000 | 0.55 | None |
| `none` | 100,000 | 0.019 | None | 20,000 | 0.038 | None |
| `overload` | 2,000 | 1.8 | None | 1,000 | 1.6 | None |
| `peak` | 9,879 | 0.3 | None | 1,000 | 0.36 | None |
| `recovery` | 5,539 | 0.54 | None | 1,000 | 0.64 | None |
| `shared_cores` | 15,840 | 0.19 | None | 1,000 | 0.26 | None |
| `single` | 100,000 | 0.019 | None | 20,000 | 0.037 | None |
| `slow_disks` | 18,974 | 0.16 | 9963, 15497 | 1,000 | 0.24 | None |
| `slow_leader` | 15,536 | 0.19 | None | 1,000 | 0.25 | None |
| `zones` | 4,667 | 0.65 | None | 1,000 | 0.73 | None |

The three failures are unnecessary changes of leader, and are not fixed. In the `slow_disks` seeds all disks of the shard are slow, and in the `machines` seed scheduling stalls
cause one handover. The ranges include the six seeds of `zones` and `slow_leader` that failed at 6da95a7, which now pass with the same limits.

## The failing seeds of earlier sweeps

The six seeds of `zones` and `slow_leader` were traced at 6da95a7, and run again there with only the changes of 5ab2087 to the quotas, the trimming margin and `SyncComparison`.

| Seeds | At 6da95a7 | With those changes |
|-|-|-|
| `zones` 403, 1442, 1485; with five replicas 510, 652 | Each has zones 70 ms apart and ten times the capacity. Every claim that took over 750 ms started in the first 43 ms of the overload | No such claim; a p99 of 646 to 672 ms |
| `slow_leader` 1502 | The handover came 381 ms after the fault | After 277 ms, and the seed passes |

`mixed` 99675 and `overload` 15574 had [one cause](bug-clock-jump-stalls-reads.md), and `none` 34933 was [a real cut at the start](bug-replaced-checks-too-weak.md).

## Every mode at 01370d9

Each mode ran from seed 1 for 70 s per group size on a loaded machine, 15,223 seeds in all. That cannot show that the rare failures above are gone. With three and with five replicas:

`balancing` 151 and 79, `crossed` 178 and 134, `cut` 922 and 481, `cyclic_cuts` 197 and 89, `excess` 87 and 73, `expiry` 360 and 267, `host_cuts` 50 and 10,
`latency_step` 117 and 77, `loss` 2,711 and 1,158, `lost_gateway` 115 and 80, `low_bandwidth` 30 and 28, `machines` 142 and 87, `mixed` 1,285 and 781, `no_path` 112 and
66, `none` 1,250 and 651, `overload` 16 and 18, `peak` 122 and 101, `recovery` 83 and 57, `shared_cores` 142 and 148, `single` 1,020 and 464, `slow_disks` 261 and 217,
`slow_host` 258 and 102, `slow_leader` 229 and 153, `zones` 35 and 29.

This sweep, and shorter ones of the commits around it, had these failures.

| Seed | Failure | Result |
|-|-|-|
| `loss` 893 with five replicas, 11776, 43417 | **A seat issued twice; a winner refused** | [Fixed](bug-restored-root-commits-old-cut.md) |
| `none` 232, five | A gateway never used a filter | [Fixed](bug-shared-filter-stays-unused.md) |
| `none` 54, five | The audit read a sale before its alarm was due | The audit waits for it, for at most `kMaxAlarmWait` |
| `mixed` 79, five | A paused hold outlasted the audit's wait by its extension of 577 ms | After faults, the audit allows the documented extension |
| `loss` 1897, five | A restored root listed a deleted sale, whose erased void then got `no_seat` | The checker allows that status after a deletion |
| `zones` 146 and 510, five, at 5f7761d; 1 of the first 300 | Goodput of 87 and 88%; p99 of 779 ms in the first | Open. With zones 70 ms apart, a claim takes over 500 ms without any queue, and the pending limit covers only 500 ms. Both passed at later commits, without a change for it |
| `latency_step` 87; 1 of 194 | With syncs of 250 ms, a p99 just above the limit of 1,050 ms | Open. The queue from the step has not quite drained after 2 s |
| `mixed` 101640 at ffb07a0; 1 of about 10,000 | A seat that the audit had read as unconfirmed was acknowledged in its gap report | [A race of the audit](bug-simulator-reports-correct-runs.md), which is fixed |

## Every mode before 0.5.0

Each mode ran ranges of fresh seeds above 200,000 on a loaded machine, 56,120 in all. About 30% ran at b84b942, a quarter at 40ac1c9, and the rest between them, with the
[tighter checks](bug-replaced-checks-too-weak.md#later-changes). None had a wrong answer. The counts are too small to show that failures of one in 10,000 seeds are gone.

| Mode | Three replicas | Five | Failed |
|-|-|-|-|
| `balancing` | 280 | 120 | None |
| `crossed` | 280 | 200 | None |
| `cut` | 5,600 | 3,500 | None |
| `cyclic_cuts` | 350 | 100 | None |
| `excess` | 140 | 100 | None |
| `expiry` | 700 | 200 | None |
| `hidden_path` | 280 | 40 | None |
| `host_cuts` | 70 | 20 | None |
| `latency_step` | 280 | 200 | None |
| `loss` | 7,200 | 4,500 | None |
| `lost_gateway` | 280 | 200 | None |
| `low_bandwidth` | 70 | 50 | None |
| `machines` | 280 | 120 | None |
| `mixed` | 7,000 | 3,500 | None |
| `no_path` | 210 | 90 | None |
| `none` | 4,800 | 3,000 | None |
| `overload` | 35 | 25 | None |
| `peak` | 210 | 150 | None |
| `recovery` | 140 | 100 | None |
| `shared_cores` | 350 | 150 | None |
| `single` | 5,600 | 3,500 | None |
| `slow_disks` | 420 | 300 | None |
| `slow_host` | 420 | 60 | None |
| `slow_leader` | 350 | 250 | With five, 202039 |
| `zones` | 175 | 125 | 200508 and 200534; with five, 200548 and 201256 |

All five failures are [missed targets of flow control](bug-distant-zones-miss-targets.md), and are open.
