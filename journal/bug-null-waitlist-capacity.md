# An edit enabled holds with a null waitlist_capacity

**Found by** an independent model-run test of holds and the waitlist.

**Symptom.** `PATCH` accepted `hold_seconds` with `"waitlist_capacity": null`, and the sale then opened without a waitlist. `PUT` refused the same.

**Cause.** Only `PUT` treated null as not stated.

**Fix.** Both share that rule. Without `hold_seconds` in the same body, null still means 0.

**Cost.** None.

**Test.** `test_edit_that_enables_holds_needs_a_waitlist_capacity_other_than_null`.
