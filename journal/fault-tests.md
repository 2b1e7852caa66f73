# Fault tests with an independent checker

## Problem

The simulator and `tallytree check` were written with knowledge of the server, so they can share its
mistakes, and the simulator has no real sockets, disks or signals. `tests/faults` was written from the
promises, the documents and the binary's behaviour, without reading `src/`.

## Decisions

| Question | Options | Choice |
|-|-|-|
| Isolation | A namespace per node with veth pairs; one per cluster with an address per node | One per cluster. Nodes connect from their own address, so nftables can cut any pair. A cluster is ready in about 0.25 s, and an unnamed namespace needs no cleanup |
| Hitting the sell-out | Trigger on an observed seat; many small sales | 20 sales that sell out 2 ms apart. A trigger arrives after the moment it aims at, and reaches one phase at most |
| Client I/O | asyncio; a selector loop | A selector loop, which knows the last poll at which a reply had *not* arrived. Without that bound a descheduled client makes a correct read look too high |
| Power loss | Kill only; ext4's shutdown ioctl on a loop device | The ioctl, which drops unsynced writes and also produces EIO. `fsfreeze` gives a stalled disk |
| Network delay | netem | Not tested: the development kernel lacks it |

## Bugs found in the server

| Bug | Evidence | Outcome |
|-|-|-|
| A rolled-back root answered reads before comparing itself with the shards | After two or three old root disks, a read returned `count` 200 with 400 seats acknowledged | Fixed |
| A leader that kept its Raft quorum but lost the root, one shard or all combiners never handed over | Claims stalled for the whole 3 s partition; in random mixes the alarm came after 2.2 to 2.9 s | Fixed; the stall is now 300 to 389 ms |
| A root that had forgotten a sale answered `unknown_sale` to its winners | All root disks restored to before the sale's creation | Fixed: `data_loss` |
| Seats were issued again without an error | Three old root disks, and every node killed within about 60 ms of the last replies: 106 of 400 keys got another key's seat. The shards had logged the keys but not their blocks | Fixed unless the copy lacks no tick that a shard has logged: [root-ticks.md](root-ticks.md) |
| A claim refused with `not_open` took a seat 1.7 s later, after a partition | The documents blamed only a failed combiner | Documents corrected at first; [fixed later](#closing-the-checkers-holes) |
| Memory grows with deleted sales | 14 minutes without faults, about 6,700 sales created and deleted: a root replica grew linearly from 15 to 42 MB, shards by about 2.7 KB per sale. Disk and descriptors levelled off | No leak: [memory-of-deleted-sales.md](memory-of-deleted-sales.md) |
| A void that raced with its claim replied with a null seat, although the key then had seats in the ledger | Found by a rule added from a fresh list of the documented promises: 62 of 1,366 voids, and it needs no fault. No client got those seats | Fixed: the reply waits for the block. 88 soak rounds then passed the rule |
| Without spare CPU, the full-size cluster collapses and misses its time bounds | See [below](#the-final-check) | Fewer elections ([CPU starvation](#cpu-starvation)), but it [still collapses](#the-check-of-6781ae7) |
| A shard leader handed over while every root replica was down | 26 of 40 winners' retries got `unavailable` | Fixed: [A handover on old flags](#a-handover-on-old-flags) |

No violation of promises 1, 2, 4 or 5 appeared while each group lost at most one disk.

## Does the checker detect real bugs?

Six patches from `tests/mutations` were built into real binaries.

| Mutation | Detected by |
|-|-|
| `prefetched_block` | `order` and eight other rules |
| `sold_out_from_alarm` | `refusal_not_final` |
| `read_joins_started_settlement` | `stale_read`, `read_too_low` |
| `read_without_settling` | `read_too_high` |
| `gap_after_read` | Missed by seven general tests. `test_counted_seat_never_becomes_a_gap` was added and reports `count_decreased` |
| `stale_not_open` | Missed by the same seven, and by a test that cuts off a gateway. A test that cuts a shard off from the root detects it |

## Mistakes in the tests

- The read's upper bound counted every client that had left as possibly served, a margin of 20 to 65 seats.
  It now omits final gaps, and each fault also runs a sale that no client leaves.
- `refused_claim_applied` first allowed no seat after `not_open`, then one only during a fault. TCP's backoff
  keeps a link down after a partition, so the exemption was extended by the fault's duration plus 1 s. It is now gone.
- Deadlines ran from a request's queueing. At 800 gateways on an oversubscribed machine the recorder ran 4 s
  behind its schedule and reported 170 missed deadlines, which could not be attributed. They now run from the
  write to the socket.
- Corrupting every file expected an unattended recovery. When both `identity` and the first record are
  damaged, the replica refuses the directory, as documented; the test now requires that error and empties it.

## Stall measurements

At first no quiet machine was available. The ranges of three runs, in ms, for the same faults:

| Concurrent clusters, load average | Kill root leader | Kill shard leader | Kill gateway | SIGTERM shard leader | Pause shard leader |
|-|-|-|-|-|-|
| 8, 115 to 121 | 90-158 | 76-91 | 118-248 | 173-496 | 606-1302 |
| 6, 85 to 131 | 27-70 | 62-80 | 98-144 | 92-163 | 184-248 |
| 4, 44 to 94 | 22-23 | 44-254 | 79-1603 | 233-501 | |
| 3, 60 to 78 | | | | 172-523 | |
| 6, no other job | 26-30 | 44-83 | 48-55 | 60-87 | 192-282 |

SIGTERM of a leader was slower than a kill in every series, although a transfer should be faster than an
election. Without other jobs the difference shrank but remained: 43-72 against 26-30 ms for the root leader.

## The final check

The promises were listed again from the documents before `PROMISES.md` was read. Unchecked were: a void's reply,
lookups after a void, a key sent with another quantity, a claim in flight that is granted during a pause, service
without the root or one shard, and that the alarm is sent once. Only the void's reply failed. The recorder also got
TCP keepalive, because a subscription to a host without power never reconnected and gave a false `late_alarm`.

Rounds of `peak.py` at 800 gateways, 4 shards and 16 combiners, in order:

| Round | Beside | Offered, achieved per second | Retries | Result |
|-|-|-|-|-|
| Combiner killed, 6 million seats; invalid schedule | 3 soak runs | 3.0, 0.93 million | 34 million | Alarm after up to 5.7 s: 69 `late_alarm` from `tallytree check`; 180, and 1,906 `missed_deadline`, from the recorders |
| Combiner paused, 6 million seats | 3 soak runs | 3.0, 1.40 million | 26 million | 3,064 `missed_deadline`; alarm within 1.53 s |
| 3 kills; 3 pauses, 4.2 million seats | 4 soak runs | 3.0, 1.05 and 1.24 million | 11 million each | No violation; 31 elections that no fault caused; 102,000 and 237,000 claims failed while seats remained |
| 3 kills; 3 pauses, 1.4 million seats | 3 soak runs | 1.0, 1.0 million | 0 | No violation, no such election |
| 3 kills; 3 pauses, 4.2 million seats | Nothing | 3.0, 3.01 million | 0; 925 | No violation, no such election |

In the first round, shard leaders were replaced from 30 ms into the load, before any fault. Competition for CPU is the
likely cause, but the soak runs also shared the disk, and the collapse was not profiled. The first two rounds
preceded the void fix, and their black-box checks of the shared sale timed out. They triggered each fault on a read of
`granted`; those reads failed under overload, so the leaders failed only after the load. The later rounds used fixed times.

The three 20-minute soak runs also preceded the void fix, and skipped its rule. Maximum resident MB in each quarter:

| Run | Deleted sales | Root | Shard | Combiner | Gateway |
|-|-|-|-|-|-|
| Faults, rounds | 5,796 | 25, 25, 27, 27 | 105, 101, 102, 103 | 23, 25, 24, 29 | 26, 28, 29, 29 |
| Faults, intervals | 5,957 | 24, 31, 26, 40 | 102, 98, 102, 102 | 25, 29, 33, 36 | 24, 24, 27, 27 |
| No faults | 10,258 | 25, 35, 37, 40 | 80, 82, 88, 93 | 24, 26, 27, 28 | 26, 28, 31, 32 |

That is more than the 400 bytes of a tombstone. [memory-of-deleted-sales.md](memory-of-deleted-sales.md) explains the
root's share; the rest, such as a combiner's 11 MB under intervals, was not traced.

## A refused claim under packet loss

`test_packet_loss_on_every_link` failed once with `refused_claim_applied`. A claim started during a pause, its
`not_open` arrived 112 ms later and 88 ms after the resume, and the key got a seat, reported as a gap, 1 ms after
that. This matches a resend to a second parent just before the delayed answer; nodes do not log such failovers, so the
cause is inferred. `docs/guarantees.md` permits the seat, and the checker permits it near a fault, but this test
did not record its packet loss as one. It was changed to do so, on the wrong assumption that a fix would need the
shard to store refused attempts. The server has since been fixed, and that change is reverted.

## Closing the checker's holes

The promises were listed afresh from the documents once more. These were unchecked or exempted:

| Hole | Check | On the binary of 269cdff |
|-|-|-|
| A seat after `not_open` near a fault | No exemption. A later claim of the key no longer hides a seat that was granted before it, which matters because 80% of the clients retry | All 4 directed tests fail: a paused or cut-off combiner holds the first copy until the sale opens |
| A void, pause or close overtakes a pipelined claim | `claim_overtaken`, from a connection id in the history | All 4 directed tests fail. Under starvation the rule also fired in ordinary traffic, in 3 of 6 runs |
| A rollback that only combiners or gateways can reveal | Every replica is restored from a copy taken while the root was paused and keys were waiting | Both tests fail: a new key gets a seat |
| `init` beside a combiner or gateway that knows a sale; a reused sale id | `test_loss_detection.py` | All 3 fail |
| Pages and exports during a sale | `checks/pages.py`; the mixed traffic of most tests requests 10 pages a second | Not run; no violation on the current binary |

Three bugs were put into the page collector of a real binary:

| Mutation | Detected by |
|-|-|
| The last page omits up to 7 seats | `stale_page` |
| A truncated gap report drops its first row | `unreported_gap` |
| A truncated gap report continues after the rows that it cut | Missed at first, because a limit of up to 60 rarely truncated one. Half of the pages now have a limit of 1 or 2, and `unreported_gap` detects it |

The documents said that no refused claim takes a seat. That is false for `voided`: in one run of `test_void.py`, 62 keys
whose only reply was `voided` had seats, which their voids' replies named.

## CPU starvation

All 16 nodes share one core with busy processes. The machine's load average was 60 to 80, so the figures are provisional.

The first attempt used `tallytree load` with one thread at 1 million/s. After its first connection timeout it sent nothing
for 5 s at a time, and 7 to 11 million attempts were `not_sent`, so the cluster was barely loaded and held no election. The
test instead uses 32 connections that write prepared batches, with each key on two of them. One run for each pacing:

| Busy processes | Binary | Elections in 9 s | Longest alarm delay, s | Slowest reply, s | Flood's granted replies, millions |
|-|-|-|-|-|-|
| 2 | 269cdff | 3, 24 | 0.62, 0.89 | 2.1, 2.4 | 2.70, 0.63 |
| 2 | 7176b6d, with the election fix | 0, 0 | 0.83, 0.86 | 2.3, 2.3 | 2.12, 2.11 |
| 4 | 269cdff | 31, 31 | 0.90 in one run | | |
| 4 | 7176b6d | 0, 0 | 0.72, 0.81 | 2.2, 1.9 | |
| 12 | 269cdff | 23, 33 | 1.31, 1.09 | 3.0, 3.0 | 0.28, 0.14 |
| 12 | 7176b6d | 1, 0 | 1.15, 1.37 | 3.0, 2.9 | 0.84, 0.96 |

The test permits 3 elections, one for each group. It does not reproduce the late alarm of the full-size cluster with 4 busy
processes; with 32, the fixed binary's alarm took 2.64 s in one of 4 runs.

The first version kept the checker's 3 s bound on replies. With a paused combiner, 19 requests missed it by up to 0.12 s.
A deadline starts when the gateway reads the request, so the 1 s that the bound allows for queueing measures the gateway's
CPU share. The starvation tests therefore use the client's timeout of 6 s; the alarm keeps its 2 s.

At e6d4d4b all 317 tests of `tests/faults` passed in one run. Its starvation tests had no election where they count them, and
alarm delays of 0.55 to 0.98 s with 4 busy processes and 1.47 and 1.86 s with 32.

## A handover on old flags

At f7f65c6 and a load average of 70, `test_retries_of_winners_are_answered_without_the_root` failed once. About 210 ms after every
root replica was killed, shard 0's leader transferred its leadership. A new leader cannot serve without the root, so 26 of 40 winners'
retries got `unavailable`. No answer was wrong. In that run 262 tests passed, and a timeout ended the rest.

The likely cause is a follower's last reply, whose flags still said that it reached the root. The logs do not prove it. They have no
flags, and the successor's event loop ran during the first 90 ms; but a slow sync delays a reply too, and the other shard's
replies took 175 ms at the same time. "Hand over only on flags that follow the failure" (6781ae7) requires a later reply.

`test_stalled_follower_causes_no_handover_without_the_root` pauses a follower for 120 ms while the root is killed. Without the fix
it fails in 3 of 3 runs, with the same log line and outcomes, and with it passes in 3 of 3. The commit's unit test also fails without the fix.

## The check of 6781ae7

The full tables are in [measurements-before-0.2.0.md](measurements-before-0.2.0.md). No run was repeated after a failure.

| Run | Result |
|-|-|
| `peak.py`, 6 rounds, idle machine | No violation in 54.5 million attempts. 3.01 million/s; stalls of 213, 503, 544, 686, 861 and 739 ms; alarm within 453 ms; no election without a fault |
| The same with 8 busy processes, 3 kills | No violation. 2.30 million/s, stall 2,667 ms, alarm within 581 ms, 1 such election |
| The same, 3 pauses | No violation, but a collapse: 0.52 million/s, 23 million retries, 4.9 million claims gave up, alarm within 1,496 ms, 6 such elections, the first before any fault. The generator's schedule was invalid. Not profiled |
| `tests/faults`, beside the soak runs | All 318 passed in 183 s, at a load average of up to 76 |
| Soak: rounds, intervals, no faults | 249, 256 and 441 rounds, no violation; at most 6,355 messages/s |
| `benchmark.py`, 30 faults, 3 runs each | No violation. Hedging cut a paused combiner's stall from 236-253 to 82-103 ms. SIGTERM of a leader is no longer slower than a kill: 28-41 against 30-37 ms for the root, 29-32 against 50-57 for a shard |
| Simulation | 0 of 20,000 seeds and 0 of 4,000 `loss` seeds fail; 1 of 600 `peak` seeds fails |

**The failed seed.** `cluster_simulation --mode peak --seed 204` reports `no progress`, also without the handover fix. A shard
leader's disk is slow, but no sync reaches the 300 ms after which it would resign. The oldest claim becomes 514 ms old, and the admission
limit answers `overloaded`. Raising that limit's threshold to 500 ms made such seeds rarer (5 of 300 before) and did not remove them.

**Memory.** Descriptors were constant and disk use stayed bounded. The root's maximum grew from 21.0 to 25.2 MB and from 21.9 to 24.5 MB
under faults, and from 20.1 to 21.1 MB without. Only the last fits 190 bytes per deleted sale. Under faults the median gateway grew from 14
to 15 MB, and with rounds the median shard from 99 to 106 MB; without faults neither moved. These differences were not traced.

**Holes.** The promises were listed afresh again. The statements without a rule are now at the end of `PROMISES.md`.

### Second reading of changed tests

| Change | Finding |
|-|-|
| `tests/` from 8f82f9d to 6781ae7 | Two new handover tests, omitted under TSan because they start no thread. Nothing is weaker |
| Starvation: replies within 6 s instead of 3 s | Weaker: 6 s is the client's timeout. The 3 s bound required more than `docs/guarantees.md`, whose time bounds need CPU time, so the test was wrong. The system does miss the 2 s that `docs/api.md` states without that condition. With 3 s, the 8 runs pass on an idle machine (slowest reply 2.26 s), and 6 fail beside the whole suite and the soak runs (4.34 s) |
| The reason given for it | Incomplete. Requests do not only wait to be read: in one run the gateways' own histogram had 7,087 claims above 2.1 s, and 10 event batches above 0.52 s |
| 32 busy processes: no reply bound, and the alarm's bound starts at the recovery | Consistent with the documents, but it hides real misses: replies after up to 4.8 s, and 14 `late_alarm` (2.16 s) in one of 2 histories checked without the exemption |
| 32 busy processes: no `lost_receipt` | Unjustified, because it is no time bound. The rule applies again and passes |
| Simulation since 269cdff: the checker | Stricter: no seat after `not_open`, and one excuse for a decode error is gone |
| Its workload | Weaker for progress: 70% of the clients retry after `not_open`, instead of all. The new rule needs the others |
| Its data loss | Each earlier kind has a smaller share, which 4,000 further `loss` seeds outweigh. After a recent rollback all combiners and gateways survive and no fault occurs for 1.5 s, so it does not show that one witness suffices |

## A page showed receipts that were not stored

`test_power_loss_of_every_node` failed once on 0.2.0: a page had seats as `acknowledged`, and after the power loss they were `unconfirmed`. A leader
marks a seat when its receipt arrives, and logs the receipt up to 20 ms later. The page was true but not durable. It is now encoded as before, and
sent once those receipts are committed. Showing only committed receipts was the alternative, but a page could then contradict an earlier read.

## The check of 0.3.0

The promises were listed afresh. No test failed a whole machine of a compact cluster, so `test_machines.py` does. Also new are a minority's refusal of
creations, deletions, lists, confirmations, releases and batches; confirmations without the root; and the common opening of several sales. All passed without a change to the server.
The soak now uses batches and both libraries.

Two rules required more than the documents:

- `early_expiry` took one isolated gateway for an outage that defers every hold.
- `missed_deadline` blamed a restarted gateway for 294 requests after a real power loss. All were written to four connections from before the loss, which TCP's backoff had not yet reset.

| Before the last changes | Result |
|-|-|
| `tests/faults`, groups of five (eabe8c2), at a load average of 190 | 395 of 398 passed. `test_added_seats_and_longer_holds_survive_a_failover` got `wrong_status` from `tallytree check`. Two combiner faults had an alarm after 2.8 s and a claim of 4.6 s: five independent clusters granted nothing during the same 3.7 s, or almost nothing, so the shared disk probably stalled |
| Soak, 20 minutes (eabe8c2) | 167 rounds and 701,702 operations without a violation |
| `peak.py` (784a3ef) | No violation in 72.7 million attempts. Stalls of 527†, 361†, 562, 252†, 800† and 767† ms, and 4,505† under overload; alarm within 573 ms |
| The same with `--own-addresses` | No violation in 74.1 million. 982; 1,663; 338; 1,269; 875; 398, and 4,153† under overload; alarm within 444 ms |

† marks a round whose generator missed its schedule.

### The root's growth

In the soak, the largest root replica had 29.3, 31.2 and 33.0 MB in the three thirds, while the smallest stayed at 25. The cause is the one in
[memory-of-deleted-sales.md](memory-of-deleted-sales.md#the-root-under-faults): the leader's heap keeps the peak of sending all tombstones to a restarted child. Measured again, in resident MB:

| Deleted sales | 0 | 4,000, as in the soak | 15,000 | 30,000 | 45,000 |
|-|-|-|-|-|-|
| A follower | 24.5 | 24.7 | 25.0 | 27.4 | 27.9 |
| The leader | 24.4 | 24.8 | 28.6 | 34.8 | 38.2 |
| The leader, once each child has restarted again | 24.4 | 28.0 | 34.1 | 37.7 | 38.6 |

The excess levels off near 11 MB. The disk does not grow: its maximum in each 150 s was between 100 and 116 MB without a trend, as the log fills and is compacted.

### The collapse with a stall of 4.7 s

In the check of 0.2.0, one round of `peak.py` with three pauses fell to 1.04 million/s. Its logs were not kept. The three pause rounds were repeated:

| Binary | Busy processes | Stall, ms | Lowest rate, million/s |
|-|-|-|-|
| 784a3ef, nine rounds | 0 | 289† to 1,887†, median 1,471 | 2.99 |
| 222d8c3 | 8 | 726; 2,380; 2,087 | 3.01 |
| 784a3ef | 8 | 2,408†; 3,431†; 2,886† | 2.28 |
| 222d8c3 | 0 | 345, 286, 343 | 3.03 |
| 784a3ef | 0 | 696†; 1,521†; 1,150† | 3.02 |
| 784a3ef with the harness of 222d8c3, which starts no library | 0 | 1,884†; 1,079†; 1,096† | 2.66 |

No round collapsed or broke a promise, but the stall depends steeply on spare CPU time. A paused leader is replaced within 230 ms. The rest is the backlog: once it exceeds
500 ms, claims get `overloaded`, wait, and compete with new ones. In six more rounds, the gateways' 16 cores were 91 to 96% busy or withheld during the faults.
The stall was 414 ms with 0.3 cores of steal in that second, and 1,074 to 2,089 with 1.8 to 4.0. A burst of steal is therefore the likely cause of the old collapse, and can cause another.

**784a3ef recovered more slowly than 222d8c3** in both pairs, and the cause was not isolated. The libraries' drivers and a generator on the shards' cores were wrong guesses.
Each round includes a sell-out, and a [stall at the sell-out](filter-transfer.md#one-gateway-allocates-the-shared-memory) was fixed later. With that fix and the later pacing, 5f333bb gave 155, 273 and 324 on the idle machine, at 1% steal time.

### The last runs

The last change to `src/` is in 5f333bb. No run reported a violation.

| Commit | Run | Result |
|-|-|-|
| 5f333bb | `tests/faults`, groups of three, in `./run test` | All 399 passed |
| 5f333bb | `peak.py --quick` on the idle machine, at 1% steal time | 33.1 million attempts. Stalls of 172 and 294† ms; 3,537† under overload. Alarm within 300 ms |
| 5f333bb | The same with `--own-addresses` | 36.0 million. 687 and 257; 3,680† under overload. Alarm within 374 ms |
| 5f333bb | `peak.py --quick`, beside 24 simulators at the lowest priority | 40.1 million attempts. 2.95 and 1.83 million/s with stalls of 2,961† and 3,834† ms; 4,559† under overload. Alarm within 683 ms |
| 5f333bb | The same with `--own-addresses` | 42.1 million. 2.29 and 2.97 million/s with 3,716† and 3,108†; 4,848† under overload. Alarm within 635 ms |
| 5f333bb | Three unselected machines, steal 2.6 to 3.0 cores: one is isolated; one loses power and returns | The Go client's stalls were 1,094†; 544 and 141. No claim failed |
| 6d33cd1 | `peak.py --quick`; a full build started during the run | 34.2 million attempts. Stalls of 1,444 and 316, and 3,627† under overload |
| 6da95a7 | `tests/faults`, groups of five, at a load average of 260 | 397 of 398 passed. `test_overload_of_a_shard_ends_at_the_sell_out` took 1,599 ms against its 1,000 |
| 6da95a7 | Soak, 20 minutes, groups of five | 177 rounds and 727,339 operations. The largest root replica had 29.6, 32.1 and 32.5 MB |
| 6da95a7 | [Separate machines](separate-machines.md#the-independent-check-of-030) | 27 runs at 3 million/s, and three of 10 minutes |

**Without spare CPU time, the full cluster still collapses.** By mistake, `--own-addresses` also ran beside that build, with no idle core. It fell to about 0.2 million/s, and millions of claims gave up.
We suspected the latest change to the pacing, but 784a3ef and 6d33cd1 did the same in two alternating runs each. The answers stayed right, and the alarm took at most 582 ms.

## The check of the frozen source (88431ac)

The promises were listed again, and none was new. No run reported a violation.

| Run | Result |
|-|-|
| `tests/faults`, groups of five, at a load average of 170 | All 398 passed |
| `test_cluster_recovers_from_starvation_under_retries`, groups of five, beside a simulator sweep at the lowest priority | **Failed:** 5,089 ms against its 1,000. The refusals ended at 9 s, but from 11 s goodput fell below the offered rate again |
| The same, once, on the idle machine that it requires | Passed, but its calibration chose 198,000 claims/s instead of 274,000 |
| Soak, 20 minutes, groups of three | 208 rounds and 763,343 operations. The largest root replica had 29.8, 31.3 and 33.7 MB, and the largest shard replica 122, 126 and 124 |
| `peak.py --quick` on the idle machine, without steal time | 34.3 million attempts. Stalls of 115 and 194 ms; 3,438† under overload. Alarm within 303 ms |
| The same with `--own-addresses` | 35.1 million. 121 and 220; 3,932† under overload. Alarm within 327 ms |
| `check_upgrade.py` from 59e1d26 and from 222d8c3 | All 6 passed with each |
| `test_winners_filter.py` with a server under ThreadSanitizer (98e50bc) | All 6 passed without a report |
| [Separate machines](separate-machines.md#the-check-of-the-frozen-source-88431ac) | 29 runs at 3 million/s |

The simulator runs background tasks inline, so only real processes solve a filter on a second thread. No test in `./run test` has a real follower that lags by enough to exercise the paced catch-up for seconds.

Two checks changed in strictness since 1f1dc4b:

- The simulator's filter audit (1732caa) sends more claims in the same 5 s: 49 times as many at 480,000 seats. It still detects a transfer that is stuck, but would miss one that is merely slower.
- With five replicas, two mutations are skipped as redundant (6a3598a). A new one removes both rules, and the audit of a replaced leader now detects it.
