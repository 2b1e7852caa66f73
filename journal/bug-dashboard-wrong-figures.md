# The dashboard showed wrong figures

**Found by** an independent model-run test of the dashboard, in a browser.

**Symptom.** With 30 seats added to a sold-out sale of 10, a card said "40 of 40 granted", and "10 of 40" after the close. In the outage of a shard, the header dated figures of 14 s
as 2 s old.

**Cause.** The card ignored `added`, and the header gave only the age of the list of sales, which needs no shard.

**Fix.** The card shows the added seats separately, and the header includes the age of each reading that could not be renewed.
The same test saw a card keep an old error. That was not reproduced: each poll replaces the error.

**Cost.** None.

**Test.** `test_page_shows_added_seats_and_the_age_of_figures_without_a_shard`.
