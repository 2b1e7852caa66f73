# Offers expire while nobody can subscribe

What this entry leaves open was [fixed later](bugs-root-outages.md).

**Found by** an independent model-run test of recorded histories.

**Symptom.** The root restarted while one shard stayed down. Subscriptions, `pause` and `close` got 503, but the other shard's holds and offers kept running. 8 to 13 of 20 offers expired without an event. Lookups and confirmations worked.

**Cause.** Until [its log is verified](verified-logs.md), the root confirms no directory and logs no admin action. It still publishes its directory and echoes barriers, which a shard takes for evidence of service.

**Fix.** None was built. The shard must learn that the root is checking, which needs a field in the barrier's echo and so another wire format.

**Rejected.** Withholding the barriers would also stop the lookups and confirmations of the healthy shards. Confirming an unverified directory could announce a state that the root had lost. Ticks cannot be the evidence, since only an open sale has them.

**Cost.** It takes a restart of the root, and an outage of a whole shard that outlasts `hold_seconds`.

**Test.** `test_sale_whose_holds_run_accepts_a_subscriber`, which is expected to fail.
