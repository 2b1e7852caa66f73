# Overload and CPU starvation

## Problem

With about 6 of 32 cores taken by other work, 800 gateways at 3 million attempts/s fell to 0.5 to 0.7 million/s and
stayed there. Healthy shard leaders were replaced 31 times, and one alarm took 5.7 s ([fault-tests.md](fault-tests.md)).

A quarter of that cluster (200 gateways, one shard, 750,000/s) on 2 cores showed the same, and three causes:

1. A leader read everything that its combiners held. About 60 event-loop iterations in a run took over 80 ms, its
   followers campaigned, and each failover sent the whole backlog again.
2. Gateways ran at nice 19. One that had used a time slice could wait for seconds beside the generator at nice -10.
3. Clients then timed out and closed their connections. Each seat in flight became a gap, which costs a shard much
   more than a claim.

## Changes

Each row is that small cluster for 4 s, with one value per run. Other jobs shared the disk.

| Change | Goodput, thousands/s | Elections after the start | Long iterations | Alarm, s |
|-|-|-|-|-|
| None | 169, 227 | 3, 2 | 57, 60 | 1.8, 2.8 |
| Only nice 10 | 93, 97 | 9, 15 | 85, 62 | 0.2, 0.8 |
| Only a time slice of 0.2 ms for gateways | 233, 253 | 3, 1 | 62, 52 | 1.5, 2.3 |
| Timeouts that grow after late frames | 486, 297 | 0, 0 | 21, 53 | 0.8, 1.9 |
| **And a window of 65,000 requests per leader** | 486, 486, 391, 447, 445 | 0, 0, 2, 0, 0 | 10, 5, 15, 10, 10 | 1.7, 1.3, 1.4, 1.4, 2.2 |
| A window of 16,000 instead | 437, 331 | 0, 0 | 1, 0 | 1.1, 1.8 |
| The larger window and nice 12 | 326, 510, 480 | 0, 0, 0 | 30, 7, 20 | 0.6, 0.3, 0.1 |
| The larger window and nice 7 | 365, 352, 420 | 0, 0, 0 | 28, 23, 17 | 0.7, 0.7, 0.7 |

Raising the gateways' priority alone was a wrong guess: it starves the leader instead. The two belong together.

At full size on an otherwise idle 32-vCPU machine, with busy processes at nice 0, one run each:

| Version | 8 busy processes: million/s, p99 and alarm in ms | 32: million/s, alarm |
|-|-|-|
| 269cdff | 1.24, 4,752, 713 | 0.64, 2,351 |
| Timeouts and window, nice 19 | 3.01, 240, 166 | 1.42, 1,454 |
| Nice 12 | 3.01, 127, 94 | 1.06, 840 |
| **Nice 10**, with hedging, in a later sitting | 3.01, 151, 102 | 0.50, 708 |
| Nice 8 | 3.01, 94, 76 | 0.50, 632 |

Nice 19 keeps more goodput under severe starvation, and nice 10 keeps the alarm on time, which is a promise. Without
busy processes, three runs each gave a p99 of 50, 59, 94 at nice 19; 46, 57, 59 at nice 12; and 44, 45, 48 at nice 8.

The admission limit of [rounds.md](rounds.md) now starts at 500 ms instead of 350, and only while answers arrive. It had refused claims
behind a slow disk in about 1 of 100 simulated peak runs. `--mode peak --seed 204` still does: a leader whose syncs take just
under 300 ms never resigns.

## What remains

A fault on top of 8 busy processes can still collapse the full cluster: 0.52 million/s and 6 elections in one of two
rounds. So can a host that withholds CPU time; with hedging off it did the same. The clients then make up to 8 attempts for each
claim. Refusing and repeating those probably takes the cores that the shards need, since all share one machine, but this was not
profiled. No such run had a wrong answer.
