# A filtered export stalls its shard (open)

**Found by** an independent model-run test of the operator's commands.

**Symptom.** `sale export --status released` of 400 million held seats deposed one leader after another, and never ended.

**Cause.** `Ledger::encode_page` limits the rows that it returns, but not the seats that it scans.

**Fix.** No fix was attempted.

**Test.** `test_filtered_page_of_a_large_sale_delays_no_claim` in `tests/cluster/test_known_stalls.py`.
