# A stream sent `offered` after `deleted`

**Found by** an independent model-run test of event streams.

**Symptom.** A reconnection to a deleted sale that had had an offer got `sold_out`, `deleted` and `offered`.

**Cause.** The offers follow the states in each group of events, and only such a reconnection has both in one group.

**Fix.** A deleted sale has no `offered` event.

**Cost.** None.

**Test.** `test_reconnection_to_a_deleted_sale_with_offers_ends_with_deleted`.
