# Vacated waitlist positions stall the root (open)

**Found by** an independent model-run test of holds.

**Symptom.** Behind 8 million vacated positions, one returned seat stops every sale for 2 to 3.5 s.

**Cause.** `SeatTransfers::assign_seats` skips them one at a time, all in one command.

**Fix.** No fix was attempted.

**Test.** `test_offer_behind_vacated_positions_delays_no_claim` in `tests/cluster/test_known_stalls.py`.
