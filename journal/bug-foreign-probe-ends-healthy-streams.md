# One cut-off gateway made the libraries leave healthy streams

**Found by** an independent model-run test of the client libraries with two nginx URLs.

**Symptom.** For as long as one of two gateways was cut off, 400 subscriptions opened 6,900 connections in 12 s, and 2 to 4% of the alarms took up to 4.9 s.

**Cause.** A failed readiness probe of a URL ended all of its streams. Behind a proxy, the probe and a stream reach different gateways.

**Fix.** A stream with short heartbeats and the 503 of a probe both name their process in `Gateway-Instance`. The libraries leave such a stream only if
the two agree. The same test then opened 154 connections, and no alarm was late.

**Rejected,** by reasoning. Ignoring every probe would keep a stream on a cut-off gateway until that ends it, after 2.5 s.

**Cost.** One header. A stream without short heartbeats, beyond a gateway's first 2,000, still follows every probe of its URL.

**Test.** `TestStreamWithHeartbeatsEndsOnlyIfItsOwnProcessIsUnready`, its counterpart in `recovery.test.ts`, and `test_gateway_instance.py`.
