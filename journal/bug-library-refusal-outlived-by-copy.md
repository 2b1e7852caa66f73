# A library returned a refusal while another copy was pending

**Found by** an independent model-run test of the client libraries.

**Symptom.** With one gateway paused, `release` returned `no_seat` and `claim` returned `unknown_sale`. The first copies later released a new hold and took a seat.

**Cause.** Both libraries listed the inconclusive refusals, and the list was incomplete. `checkout.py` had no such rule.

**Fix.** After another attempt, a claim, release or void returns only the answers on a list of final ones, and otherwise `UnknownOutcomeError`.
A confirmation names its hold, and a lookup or read changes nothing, so those keep their refusals.

**Rejected.** No server can fence the copy: a delayed request and a new one have the same bytes.

**Cost.** During a failover, such a refusal arrives as the cause of an unknown outcome.

**Test.** `stale_copy_test.go`, `stale_copy.test.ts` and `test_example_reports_a_refusal_after_a_timeout_as_unknown`.
