# The dashboard missed the alarm of a sale that closed soon afterwards

**Found by** an independent model-run test of the dashboard, in a browser.

**Symptom.** A sale with holds sold out and was closed 0.5 s later. The page raised no alarm in 3 of 4 trials.

**Cause.** The page raised alarms from the states in the list of sales, which it polls.

**Fix.** It reads each sale with holds that it first sees as closed, and raises the alarm if no seat remains.

**Rejected.** A new field in the list would break clients that validate it against the schema.

**Cost.** One more read for each such sale.

**Test.** `test_sale_that_sells_out_and_closes_between_two_polls_raises_an_alarm`.
