# A snapshot of many voids stalls its shard (open)

**Found by** an independent model-run test of storage.

**Symptom.** With 2.5 million voided keys, one empty disk caused 12 to 14 elections and 15 s without a seat. With 600,000, a claim takes 0.65 s.

**Cause.** `create_ledger_snapshot` copies and encodes every voided key on the event loop.

**Fix.** No fix was attempted.

**Test.** `test_snapshot_of_voided_keys_delays_no_claim` in `tests/cluster/test_known_stalls.py`, with fewer keys and a proportionally lower limit.
