# CPU starvation exceeds the time bounds (partly fixed)

**Found by** the fault tests ([starved-gateway.md](starved-gateway.md)).

**Symptom.** Alarms took 2.6 s and replies 4.7 s, and the test of severe starvation then lost its bounds. On a quiet machine, the bounds held in four runs with every node on one core
beside 32 or 64 busy processes. They failed beside 128, and in three of three runs at a similar share by niceness.

**Causes,** from a log of the long iterations with a 150th of a core for each node:

1. A gateway waited 450 to 600 ms for each turn of 3 ms, and an iteration needed up to two turns. With unread input, it wrote an alarm only after two rounds of client reads, which also preceded its deadlines.
2. At that share, a gateway read about 30 KB a second from each busy connection. By that estimate the recording clients sent as much, so their requests waited in the socket, where no deadline runs.

**Fix.** A late gateway that is batching requests handles its parents' frames and writes the resulting alarms and replies before it reads a client. Its second round before the timers reads only the parents.

**Measured share.** Every node is on one core with four busy processes, under a flood, and its niceness sets its share. The checker allows 2 s for the alarm and 3 s for a reply.

| Share of each node | Longest alarm delay, s | Longest reply, s |
|-|-|-|
| 1/150, before | 1.83, 2.24, 2.25 | 3.85, 5.13, 5.30 |
| 1/150 | 1.49, 1.82, 2.09 | 4.12, 5.09, 6.05 |
| 1/100 | 1.05, 1.40, 1.62 | 2.24, 2.69, 3.51 |
| 1/70 | 0.99, 1.12, 1.28 | 1.94, 2.16, 2.29 |
| 32 busy processes at equal niceness, about 1/40; before | 0.73, 0.80, 0.93 | 1.39, 1.53, 1.62 |

The gain is within the noise of three runs, and replies gain nothing. The alarm needs about 1% of a core for each node, and replies within 2 s about 2%. The host had little steal time.

**Failed attempt.** A time slice of 0.1 ms, by `sched_setattr`: at 1/150, alarms took 2.6 to 2.8 s and replies 5.1 to 6.0 s.

**Cost.** An iteration that starts over 20 ms after the previous one can write a connection twice.

**Tests.** `EventLoopTest.LateLoopServesUrgentEventsAndTimersBeforeMoreUnreadInput`. `test_severely_starved_cluster_stays_exact_and_recovers` has both bounds again, and passed 21 of 21 runs.
`test_severely_starved_cluster_keeps_its_time_bounds` in `tests/faults/test_known_issues.py` has a share of 1/150, and is an expected failure.
