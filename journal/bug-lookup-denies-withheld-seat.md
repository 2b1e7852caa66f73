# A lookup denied a seat that the root withheld

What this entry leaves open was [fixed later](bugs-root-outages.md).

**Found by** an independent model-run test of recorded histories.

**Symptom.** A shard failed before it had logged a sale's last block, and the root restarted while another shard was down. Winners got `no_seat` 6 s after the alarm and had seats later. Keys that had never claimed got `final: false`.

**Cause.** [An unverified root withholds blocks](bug-restored-root-commits-old-cut.md), but lookups, confirmations and releases still assumed that a barrier brings every committed one.

**Fix.** While a sold-out or closed sale lacks its last block, a shard answers those requests for keys without a seat with `unavailable`. Claims already waited in that state.

**The first fix was incomplete.** A second independent test found that a sale with a waitlist is not sealed at its last seat, and so has no final lengths. A third showed it in an open sale, after clients had received higher seats.
A lookup of a stored key now waits for its block in every state.

**What remains.** Until the sale is sealed, a confirmation or release of such a key still gets a `no_seat` that is not final. No client has the seat or its `expires_at`, and the hold expires.
The shard cannot tell a withheld block from a claim in flight, for which that reply is the documented one. Letting those requests wait and then take effect was not built.

**Rejected.** Letting every such request wait: the block stays withheld for as long as the other shard is down, and the client retries anyway.

**Cost.** Those requests fail until every shard has joined the restarted root. A lookup of a key whose claim is stored waits for its seat or position.
While the block is withheld, such lookups occupy the window that they share with confirmations: at 38,000 a second, 14 and 22 of 100 confirmations got 429.

**Test.** `RequestServerTest.SealedSaleDeniesNoSeatBeforeItsLastBlock` and `RequestServerTest.LookupOfAStoredKeyWaitsForItsBlock`. `test_release_of_a_withheld_seat_is_not_refused` is expected to fail.
