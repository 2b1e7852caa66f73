# Three delays that were seen once

Each got one attempt to reproduce it, on one machine with other load. None of these runs used virtual machines.

## A healthy gateway's connection was silent for 2.5 s

[The observation](separate-machines.md) followed the power loss of a host, and pointed to the tunnel between the machines or to the generator.

**Not reproduced.** The fault tests of a silent, paused or isolated machine ran three times with groups of three and once with groups of five, the last three with the
[tighter check of the 2 s deadline](bug-checks-weaker-than-promises.md). No request at a healthy gateway was late. A tunnel between machines was not part of them.
TCP's backoff can silence one connection for that long after a loss of its packets, as it did [between two nodes](bug-healed-link-stays-unused.md).

## An alarm after 2.8 s, and an outage of seconds, with groups of five

[The observation](fault-tests.md) came from combiner faults at a load average of 190, while five independent clusters stalled together.

**Not reproduced.** All 92 tests of single faults, machines, healed links and groups of five passed with `TALLYTREE_REPLICAS=5`, at a load average of about 50. Two other delays with such groups are explained:

| Delay | Cause |
|-|-|
| An alarm after 2.1 s, once in CI | [TCP's backoff](bug-healed-link-stays-unused.md), which is fixed. It ended connections 2.8 s after their last acknowledgment |
| An alarm after 2.04 to 2.21 s, in 4 of 317 double faults of an independent model-run test | The root's leader failed, and its successor's syncs took about 600 ms. [The alarm needs several commits](bug-slow-disk-delays-alarm-after-failover.md) |

## Backlogs of 1 to 2 s in bursts of TLS connections

[The observation](one-connection-per-fan.md) was made at 87% of a gateway's rate of handshakes.

**Reproduced near saturation.** `new-connections-tls` ran for 10 s with the gateway on one core, which completed at most 1,824 handshakes a second.

| Load | Granted p99, ms | With one pause of 200 ms |
|-|-|-|
| 1,500/s, 82% | 44, 58, 52, 108, 44, 42 | 184, 369, 271 |
| 1,750/s, 96% | 144; 2,440; 2,538 | 2,561; 899; 1,474 |

No backlog began at 82%, and at 96% they began without a fault or steal time. That fits a queue that has too little margin: a loss of CPU time drains at the spare rate,
and the gateway serves the newest handshake first, so the oldest waits for the whole drain. We found no defect, and did not trace what took the CPU time in the original runs.
