# Seats were acknowledged after close_notify

**Found by** an independent model-run test of client connections.

**Symptom.** 200 asyncio clients timed out and closed their HTTPS connections while a shard was paused. Every seat was acknowledged.

**Cause.** An orderly close of TLS sends `close_notify` and keeps the socket open. The gateway probed that like a half-close, and the client's kernel
acknowledged the probe. Also, the poll before each write of a seat saw only a FIN, so both protocols missed a `close_notify` that was still unread.

**Fix.** After a `close_notify`, only a probe byte that follows the FIN counts. A closed session answers the first byte with a FIN, and the second with a
reset, so its seats become gaps. If no FIN arrives in 250 ms, a half-close and a close look the same: the replies are written, and their seats stay unconfirmed.
Before it writes a seat over TLS, the gateway peeks at the end of the unread input, and reads all of it if that can be an alert.

**Rejected.** Treating every `close_notify` as a close ends the documented half-close. Reading ahead before every write removes the backpressure on a pipelining client.

**Why those seats stay unconfirmed.** In execution A a client closes its session, waits for the gateway's `close_notify` and discards what it reads. In B it half-closes and reads its reply. The gateway
receives the same bytes and TCP acknowledgements in both. The manual promises a gap in A and a delivered seat in B, so neither status is safe. This adds a case to those in which a seat stays unconfirmed.

**Cost.** A half-close without a FIN always waits the 250 ms, and its seats are unconfirmed. While a TLS connection has a backlog, a write with seats copies that backlog once if it has grown.

**Limit.** A `close_notify` with TLS 1.3 padding is noticed only when it is read.

**Test.** `tests/cluster/test_tls_close.py`.
