# The export of a stopped sale omitted surviving seats

**Found by** an independent model-run test of the operator's procedures.

**Symptom.** The root was restored from a copy that preceded an edit of the capacity from 20 to 100. The export had 20 of the 60 surviving seats, so the runbook would
have sold 40 again.

**Cause.** The pages of a stopped sale ended at the capacities in the root's record.

**Fix.** They end at the highest possible seat or position. A second independent test found that the waitlist and the filters of holds still got `no_holds` if the root had
lost the edit that enabled holds, so the gateway no longer refuses them for a stopped sale. A third test found that `status=confirmed` was then empty for a sale without holds, so the
shard refuses such a filter if its seats were granted without holds.

**Cost.** The last page of a stopped sale can be empty.

**Test.** `test_export_has_the_seats_beyond_a_capacity_that_the_root_has_lost` and `test_export_has_the_holds_of_a_sale_whose_edit_the_root_has_lost`.
