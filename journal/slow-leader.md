# A leader with a slow disk

Every commit waits for the leader's own sync. A leader resigned only when one sync outlasted 300 ms, so with syncs of
30 to 290 ms it limited its group for as long as it ran. `cluster_simulation --mode peak --seed 204` failed for this
reason, as did 7 of 8 seeds of `--mode slow_leader`. On real processes (`tests/cluster/test_slow_disk.py`), 0.1.0 kept a
leader with syncs of 30, 100 and 250 ms, and deposed one when all three disks took 400 ms.

## Options

| Option | Outcome |
|-|-|
| Commit on the two followers' syncs | Not built or model-checked. It hides the slow disk instead of leaving it: a replica applies only durable entries, so that snapshots stay within its stored log, and a leader answers only what it has applied. The leader's unsynced log would also need a bound, which is the same limit again |
| Followers report their sync times | Not built. It needs a wire field and omits the network, although a handover gains only what a follower's acknowledgement gains |
| The leader times its own sync and both acknowledgements of each write | Chosen. One clock and one event loop, so starving the leader lengthens all three |

Both followers must be fast, because the next leader needs both to avoid the slow disk. A follower's figure is the larger
of its current and its recent delay, or a few short syncs of a slow disk would make it look fast.

## Parameters

The leader is slow after N periods of 80 ms in which its delay exceeds F times the followers'. Simulated syncs are uniform
around a mean of 30, 100, 250 or 400 ms. Times are from the fault to the next term: median, p90 and maximum.

| N, F | 20% load, 79 seeds | 65% load, 48 seeds | Of those, not back to normal latency after 1 s | Elections with three slow disks, 81 seeds |
|-|-|-|-|-|
| 6, 3 | 463, 509, 545 ms | 491, 641, over 1,000 ms | 18 | 0 |
| 6, 2 | 463, 509, 521 ms | 490, 554, 713 ms | 16 | 0 |
| 4, 2 | 310, 348, 357 ms | 327, 381, 546 ms | 7 | 0 |
| **4, 3** | 311, 348, 384 ms | 330, 479, 596 ms | 7 | 0 |

The first guess was N = 6, so that no single sync could fill the periods. But at 65% load, each millisecond of backlog
takes two to drain. N = 4 therefore has the further condition, added after these runs, that a slow sync has completed and
the leader is still slow. The remaining misses come after the handover, from the backlog and its retries.

The 300 ms limit on one sync had a false positive of its own. With three slow disks out of phase, some follower is often
ahead for that long. Setting its timeout from the followers' delays when the stall began still left 9 of 100 seeds with an
election at 65% load, 4 of the 6 traced from this limit: at the onset, the followers' history is fast. The leader now
compares when the timer expires.

## Real processes

`bench/run slow-leader-disk` at 150,000 claims/s, on 32 cores with a load average of about 130 from other work. No run had a gap
or a violation.

| Leader's sync | Longest claim | Normal latency again after | Elections |
|-|-|-|-|
| 30 ms | 155, 249 ms | 340, 350 ms | 1 each. A third run was invalid, with a stall of 2 s: the generator missed its schedule |
| 250 ms | 422, 432, 446 ms | 437, 448, 460 ms | 1 each |
| 400 ms | 355, 364, 601 ms | 360, 380, 660 ms | 1, 1 and 2; the logs of the last run were not kept |

Four runs of `tests/faults/test_starvation.py`, two of them severe, logged no handover for a slow disk.

## A backlog that is gone within 1 s

With N = 4, about 10% of the seeds of `slow_leader` were not back to normal latency after 1 s. At 65% load a stall of T ends after
3T, so the handover must come within about 280 ms. Each row adds to the one above.

| Change | Failed seeds |
|-|-|
| Also hand over when one write has waited for 300 ms. It waits for two syncs, and the old limit saw each alone | 3 of 150, all by a split vote |
| A leader that resigns with a stalled disk ignores pre-votes. It had granted both followers theirs, and could then vote for neither | 2 of 200 |
| 240 ms instead of 300 | 3 of 500 |
| One rule instead: N = 3, over at least 240 ms, with a write still waiting. A period in which the leader is slower, but not three times, no longer resets the count: the burst after each slow sync delays the followers' replies too | 1 of 700 |
| The fixes in [flow-control.md](flow-control.md#after-an-overload) | 0 of 1,000 |

Three slow disks caused no election in 700 seeds of `slow_disks`. The price is that one sync of 240 to 300 ms now causes a handover if
both followers are fast. Our first fix of the split vote made every replica with a stalled disk ignore pre-votes, and a group of two with
syncs of 500 ms then stopped committing.

## The start of the 240 ms

Seed 1502 handed over almost 400 ms after the fault. Its first slow sync began late in one period and ended in the next, and the 240 ms counted from the oldest write at the *end* of
the first slow period, which was already the second sync. They now count from the first slow write. The worst of 1,600 seeds is then back to normal latency 127 ms before
the limit; before, the worst of 600 had 27 ms left.

## Comparing like with like

After another order of sends, seed 7 handed over after 414 ms. By the third period the backlog had made the leader's iterations 20 ms long, so the longest of each follower's last
four syncs was 19 ms, and the leader's *current* write had to be three times as old. With syncs of 0 to 60 ms that rarely held. The leader's longest of its last four now counts too.
Seeds 0 to 199 of `slow_leader` and 0 to 299 of `slow_disks` then passed; before, 1 of 300 failed.
