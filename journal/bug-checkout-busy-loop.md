# Two examples claimed in a busy loop

**Found by** an independent model-run test of the client libraries.

**Symptom.** While a sold-out sale was paused, one order sent up to 1,600 claims in 5 s.

**Cause.** After `not_open` the examples waited for a state other than `paused`, and such a sale stays `sold_out`.

**Fix.** They wait 500 ms in that state.

**Rejected.** Waiting for `holds_resumed` hangs if the resumption precedes the subscription.

**Cost.** An order takes its position up to 500 ms after the resumption.

**Test.** `test_example_polls_a_paused_waitlist_slowly`.
