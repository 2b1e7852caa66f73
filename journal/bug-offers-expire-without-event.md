# Offers expired without an `offered` event

**Found by** an independent model-run test of holds, which cut the gateways from the root for 14 s and released a seat.

**Symptom.** The whole waitlist was offered the seat in turn and expired. No gateway sent one `offered` event.

**Cause.** An offer's timer started once the shard's own directory had the offered position. A shard gets its directory from the root,
not through the gateways.

**Fix.** Upward frames carry the highest directory version of any ready gateway below the sender (`GatewayEvidence`). The leader remembers
the record version of each offered position, and starts a timer once that version is reported (`OfferAnnouncements`). The log's command is
unchanged.

[Counting only the gateways that reach the root](bug-holds-expire-with-unready-gateways.md) is not enough: an idle gateway needs up to 700 ms to
notice a cut. A combiner's own version or watermark proves nothing about its gateways.

**Cost.** An offer's timer starts up to 50 ms per level later. An upward frame has 8 more bytes.

**Tests.** `cluster_simulation --mode expiry`, with the fault `delayed_event`, which fails without the fix; the mutation `expiry_before_event`.
