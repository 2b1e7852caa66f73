# Recovery from starvation is slow (open)

**Found by** CI: `test_cluster_recovers_from_starvation_under_retries` had a latency of 7,870 ms against its limit of 1,000. It also failed 4 of 45 later runs.

**Symptom.** A cluster on one core gets half of its calibrated capacity, and is starved for 3 s. The backlog should be gone 7 s later, and sometimes is not. No answer is wrong.

**Causes.**

1. The calibration overstates the capacity. It floods 4 of the 16 gateways for 3 s. In five runs it gave 1.2, 1.6, 2.7, 1.3 and 1.5 times the goodput of the test's own generator, which then offered a tenth more than that figure
   without retries. In two profiles, 13 and 20% of the core went into zeroing new pages, which a short calibration probably escapes.
2. The core's speed changes between the calibration and the load. Ten calibrations within 3 minutes ranged from 92,000 to 757,000/s.
3. Above about 60% of the true capacity, [the refusals of the retries](bug-claims-unread-after-starvation.md) take the CPU time that would drain the backlog.

**Attempts.**

| Version | Failures |
|-|-|
| Cheaper refusals and [the later limit](bug-gateway-stops-reading.md), at a steal time of 24 to 52% | 14 of 20 |
| The same, with half of the generator's own goodput as the rate | 1 of 5 |
| Concurrent pairs at 8 to 40%: before; after | 2 of 6; 3 of 6 |

In those pairs the longest latency was 5.6 to 14.0 s before, and 5.4 to 17.1 s after. So the changes do not help these clients, which wait for 10 s, and may cost them time:
the old limit left their retries unread, which is cheaper than refusing them.

**A second calibration.** The test's own generator now offers 300,000/s for 4 s without retries, and half as much again until the goodput is below 95% of that. The best goodput is the capacity.
The fraction, the starvation, the clients and the limits are unchanged, but the load is now half of the capacity, and not 60 to 135%. The checks for failed claims and gaps precede the expected failure, and so always count.

With that and [cheaper refusals](bug-claims-unread-after-starvation.md), 20 of 21 runs passed, three at a time on a busy host with little steal time. The backlog was gone after 5 to 10 s. The other run had a latency
of 5,754 ms, and its cause was not recorded. A build whose refusals each run 20,000 more loop iterations still recovered, so the test is a weak guard for their cost.
With `RefusalLimiter` disabled too, the backlog outlasted the load or the limit in 2 of 6 runs. Such a build also calibrates at under half of the usual capacity, and so gets less load.
Starting the calibration at 133,000/s did not help (1 of 3), and is not taken.

An independent check found this version weaker than the original, because its load is lower and a slow build lowers it further. So it replaces nothing: both run.

**What remains.** The goodput during the recovery can be as low as 70% of the capacity, and the core's speed can still change after the calibration.

**Test.** `test_cluster_recovers_from_starvation_under_retries` has the original calibration and limits, and is an expected failure.
`test_cluster_recovers_from_starvation_at_half_of_its_goodput` has the second, and only its latency bound is one.
