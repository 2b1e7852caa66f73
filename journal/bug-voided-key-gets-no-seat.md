# A voided key of a scheduled sale got no_seat

**Found by** an independent model-run test of the HTTP API.

**Symptom.** A lookup got `voided`, but a confirmation and a release got `no_seat`.

**Cause.** The shard answered both without looking at the key while the sale was scheduled.

**Fix.** It looks the key up after a quorum check, as it does for any key without a seat.

**Cost.** One ReadIndex for such a request.

**Test.** `test_voided_key_of_a_scheduled_sale_is_voided_for_every_action`.
