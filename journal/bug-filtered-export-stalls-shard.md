# A filtered export stalled its shard

**Found by** an independent model-run test of the operator's commands.

**Symptom.** `sale export --status released` of 400 million held seats deposed one leader after another, and never ended.

**Cause.** `Ledger::encode_page` limited the rows that it returned, but not the seats that it scanned. The same held for offers and for the gap report.

**Fix.** One request scans at most 131,072 indexes or bitmap words, and as many offers. Its answer says where it ended. The gateway continues from there, and after 500 ms returns the page with that `next_after`. The simulator draws limits of 3 and 50 indexes.

**Rejected.** A scan limit alone loses rows, because a short answer meant that the shard had no more.

**Cost.** A filtered page can be empty before the end.

**Test.** `test_filtered_page_of_a_large_sale_delays_no_claim`, `ShardStateTest.PageEndsAtItsScanLimit`, `PageLimitsTest.FilteredPageFindsRowsBehindManyScans`.
