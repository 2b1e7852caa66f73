# An offer started after the close had returned

What this entry leaves open was [fixed later](bugs-root-outages.md).

**Found by** an independent model-run test of recorded histories, which saw it once; a unit test reproduces it.

**Symptom.** `close` returned without counts while a shard was down. An offer of that shard is dated 6.8 s later.

**Cause.** The root had assigned the seat before the close, and an offer starts when its shard logs the assignment. `close` waits for that only through its counts, which it omits during an outage.

**Fix.** None was built.

**Rejected.** Dating the offer back would shorten the customer's time. Dropping the assignment needs a second way for a seat to return, because the root has already used the position.

**Cost.** The entry can confirm a seat after the close, like any open offer. Its lookups fail during the outage.

**Test.** `LateOffer.NoOfferStartsAfterACloseDuringAnOutageOfItsShard`, which is expected to fail.
