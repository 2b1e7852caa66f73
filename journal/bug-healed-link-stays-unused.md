# A healed link stayed unused for 2.1 s

**Found by** the random fault test with groups of five, once, in CI. Four repeats of that seed passed.

**Symptom.** A gateway was cut off for 1.62 s during a sell-out. Its alarm came 2.107 s after the cut had healed, 3.72 s after its start.
In a passing run of the same seed, the gateway's two connections ended 2.82 s and 3.74 s after the cut began.

**Cause.** TCP retransmits after about 0.2, 0.4, 0.8, 1.6 and 3.2 s, and `TCP_USER_TIMEOUT` ends the connection at about 2.8 s, without a reset. The cut ended
between the combiner's retransmission at 1.6 s and the gateway's. The gateway's data was then acknowledged, and so was its keepalive probe a second later.
Only the next probe, at 3.7 s, found that the combiner's socket was gone. The size of the groups plays no part. CI kept no logs, so this is inferred from
the times, which the new test reproduces.

**Fix.** A node reads `TCP_INFO` of a connection whose output is unacknowledged. Once the last retransmission before the timeout is unanswered, it resets the connection,
so both ends learn of the failure at about 1.8 s. The longest wait after a cut is now one keepalive interval, 1 s, if the reset is lost too.

| Alternative, not built | Why not |
|-|-|
| A shorter `TCP_USER_TIMEOUT` | It sends no reset either, and one lost keepalive probe would end an idle connection |
| `TCP_RTO_MAX_MS` | It needs Linux 6.15 |
| The child reconnects when an echo is late | It would also replace the connections of a paused or overloaded parent, and does not cover replicas |

**Cost.** One timer for each connection, and one `getsockopt` per 1.25 s while it sends. A connection whose packets are delayed by 1.8 to 2.8 s is now replaced.

**Test.** `tests/faults/test_healed_link.py`. Before the fix, the alarm came 1.85 to 1.88 s after the cut in 3 of 3 runs, and with it after at most 0.12 s.
