# A recovered term could repeat delivery ids

**Found by** an independent model-run test of the reserved terms, by reading only.

**Symptom.** None was observed. A late receipt of a lost term could have made a delivered seat a gap.

**Cause.** A delivery id keeps 24 bits of the term, and a [reserved term](bug-term-step-collision.md) differs from its predecessor by 2^32.

**Fix.** Each 2^32 of the term adds 4,096 to those bits.

**Cost.** None.

**Test.** `DeliveryTrackerTest.RecoveredTermHasOtherDeliveryIds`.
