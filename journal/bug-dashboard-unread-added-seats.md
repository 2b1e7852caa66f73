# The dashboard showed added seats as granted until its first reading

**Found by** an independent model-run test of the fixes to the operator's tools.

**Symptom.** A sold-out sale of 2 was edited to 40. A page that was opened while the shard was down said "40 of 40 granted".

**Cause.** A sold-out card took its granted seats from the capacity, which can grow after the sell-out of a sale with holds.

**Fix.** Such a card takes them only from a reading.

**Cost.** Its bar fills with the next reading instead of with the state.

**Test.** `test_page_without_a_reading_does_not_show_added_seats_as_granted`.
