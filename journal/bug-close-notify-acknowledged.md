# Seats are acknowledged after close_notify (open)

**Found by** an independent model-run test of client connections.

**Symptom.** 200 asyncio clients timed out and closed their HTTPS connections while a shard was paused. Every seat was acknowledged.

**Cause.** An orderly close of TLS sends `close_notify` and keeps the socket open. The gateway probes that like a half-close, and the client's kernel acknowledges the probe.

**Fix.** None yet. Treating every `close_notify` as a close would end the documented half-close over TLS 1.3. The plan is to wait the probe's whole 250 ms while no FIN has arrived, and to
probe again with a second byte if one arrives meanwhile.

**Cost.** None yet.

**Test.** `test_seat_of_a_client_that_has_sent_close_notify_is_not_acknowledged`, an expected failure.
