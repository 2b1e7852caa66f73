# Seats of clients that had closed counted as acknowledged

**Found by** an independent model-run test of the client API.

**Symptom.** A gateway was paused for 3.5 s, and 8,000 clients timed out and closed. Up to 7,233 seats were acknowledged, and no client had one.
Without any fault, a client that pipelined 20 batches and closed left up to 17,000 such seats.

**Cause.** A close was noticed only when `recv` returned 0. That takes one read after the last data, and one iteration collects 256 events, so grants
overtook it. A connection that was not being read, at its limit of requests or after limited refusals, did not watch for a close at all.

**Fix.** `Stream` reports a FIN separately from the end of input, also while reading is paused, and polls for it directly before each write that
holds a seat. RESP then abandons its claims. HTTP cannot tell a close from a half-close, so it writes one byte and holds the rest until that byte is
acknowledged or the connection is reset. It does the same before it parses a `POST` that precedes a known FIN, so that a closed client's claim takes no seat.

**Rejected.** Latching `EPOLLRDHUP` alone misses the events that an iteration has not collected. Polling when a reply is encoded leaves the rest of the
iteration as a window, and misses output that waited for a full socket. Treating the FIN as the end of input discards a half-closed client's unread requests.
The first version let a probe time out although its reset had arrived, behind 8,000 other events: 5,885 closed clients took a seat, which became gaps.

**Cost.** One `poll` for each write with seats.

**Limits.** A FIN that arrives after the poll counts as a reply in transit. So does an HTTP client whose reset takes more than 250 ms.

**Test.** `tests/unit/api/closed_client_test.cpp`.
