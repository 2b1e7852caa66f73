# An offer behind vacated positions stalled the root

**Found by** an independent model-run test of holds.

**Symptom.** One returned seat stopped every sale for 2 to 3.5 s behind 8 million vacated positions.

**Cause.** The root popped each of them from a heap while it applied one entry.

**Fix.** The vacated positions are a bitmap, of which one step passes 64. The assignments are the same, so earlier logs replay unchanged.

**Rejected.** A limit on the work would need a continuation command.

**Cost.** The root's snapshot has format 5. A sale's bitmap takes at most 12.5 MB.

**Test.** `test_offer_behind_vacated_positions_delays_no_claim`; `PositionSetTest` compares the bitmap with an ordered set.
