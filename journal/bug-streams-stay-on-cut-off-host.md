# Subscriptions stayed on a cut-off host behind its shared port

**Found by** an independent model-run test of the client libraries. It is a regression of [an earlier fix](bug-foreign-probe-ends-healthy-streams.md).

**Symptom.** One of three hosts with four gateways each was cut off. 14 to 46 of 180 alarms took over 2 s, and up to 2.8 s.

**Cause.** A stream left only if a failed probe named its own process, and the probes' idle connection reached just one of the four.

**Fix.** If a URL fails its probe while another is healthier, a library probes it on up to eight new connections. All of its streams leave if it refuses one, or if all eight get 503
from more than one process. The latest alarm then took 1.2 s.

**Failed attempt.** Refused connections alone gave 2.1 s, because a gateway leaves the shared port only 1 s after it has become unready.

**Cost.** Behind a proxy with one of two gateways cut off, about four connections a second for each client and URL. With two of four, one in 256 checks moves healthy streams.

**Test.** `TestEveryStreamLeavesAURLWhoseProcessesAreAllUnready`, `TestEveryStreamLeavesAURLThatRefusesConnections`, and their counterparts in `balancing.test.ts`.
