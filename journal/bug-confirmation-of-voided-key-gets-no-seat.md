# A confirmation of a voided key got no_seat

**Found by** an independent model-run test of recorded histories, once in 5 million operations.

**Symptom.** A key was voided while it waited for its block. A later confirmation got `no_seat`, which is not final, instead of `voided`.

**Cause.** The block arrived between the confirmation's barrier and its quorum check. The shard ordered the confirmation before that block, and ignored the void, which precedes both.

**Fix.** The void is checked first.

**Cost.** None.

**Test.** `RequestServerTest.ConfirmationOfAVoidedKeyIsVoidedWhenItsBlockHasJustArrived`.
