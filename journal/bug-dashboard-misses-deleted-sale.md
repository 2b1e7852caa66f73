# The dashboard missed the alarm of a sale that was deleted soon afterwards

**Found by** a model that worked on the project. It is the same mistake as [for a closed sale](bug-dashboard-misses-alarm.md). **Open** in part.

**Symptom.** A sale sold out and was deleted between two polls of the dashboard, or of its page. The page raised no alarm.

**Cause.** The page raises alarms from the list of sales, which has no deleted ones.

**Fix.** The dashboard keeps the last entry of each sale that leaves the list. Unless that shows an alarm, it requests the sale's events with `Last-Event-ID`,
which [returns the alarm of a deleted sale](bug-alarm-lost-with-deleted-sale.md). The page adds these sales, from `/v1/deleted-sales`, to the list that it compares.

An independent model-run review found that a kept entry hid the alarm of a new sale with its name, after the cluster was initialized again.
An entry is now dropped once the list has its name or its id (`test_sales_of_a_previous_cluster_hide_no_alarm`).

**Rejected,** by reasoning. The live feed would add the grants of every sale to the tree's traffic, and loses a deleted sale in each reconnection.

**Cost.** One request to a gateway for each deleted sale without a listed alarm, and one more request of the page for each new list.

**What remains.** No list names a sale that is also created between the two polls. A gateway keeps the alarms of only 256 deleted sales, and not whether one had failed.

**Test.** `test_sale_that_sells_out_and_is_deleted_between_two_polls_raises_an_alarm` and `test_deleted_sale_raises_the_alarm_that_the_page_has_missed_and_repeats_none`.
`test_sale_that_exists_only_between_two_polls_raises_an_alarm` is expected to fail.
