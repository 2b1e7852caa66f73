# The export of a stopped sale showed a former holder as current

**Found by** an independent model-run test of holds.

**Symptom.** A shard lost a release whose seat had been offered again. The export listed the former holder as `held`.

**Cause.** The lost commits cannot be recovered, and the rows did not say that they may be outdated.

**Fix.** In a stopped sale, the three statuses of a current holder have the prefix `unverified_`.

**Rejected.** One status for all three would hide which holders had paid. Marking only the rows of the shard that has lost commits would miss a second loss.

**Cost.** Programs that read such an export see three new values.

**Test.** `test_export_after_a_loss_shows_no_former_holder_as_current`. The fault test of holds no longer accepts a current holder.
