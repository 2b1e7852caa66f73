# An export delays other sales' claims (open)

**Found by** an independent model-run test of the operator's tools.

**Symptom.** With 200 Mbit/s between the replicas and a gateway, one export of keys of 255 bytes delayed claims by 1.7 s.

**Cause,** from reading the code. Pages and the answers to claims share one queue for each child.

**Possible fix,** not tried. Send pages in small parts after other answers, or limit a gateway's page bytes in flight.

**Test.** `test_export_delays_no_claim_beyond_500_ms` in `tests/cluster/test_bulk_operations.py` is an expected failure, and passes without its trigger.
Through a proxy of 50 Mbit/s, claims take over 1 s.
