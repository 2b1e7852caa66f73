# HAProxy held each event for 200 ms

**Found by** an independent model-run test of the example proxies.

**Symptom.** Behind `examples/haproxy.cfg`, a subscription took 209 ms to open, and the alarm 215 ms to arrive.

**Cause.** By default, HAProxy tells the kernel that more of an unfinished response will follow, and the kernel waits for it.

**Fix.** `option http-no-delay`. The two then took 2 and 18 ms.

**Cost.** HAProxy may send a large reply in more packets.

**Test.** `test_haproxy_does_not_hold_an_event`.
