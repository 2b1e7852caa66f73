# An export delayed other sales' claims

**Found by** an independent model-run test of the operator's tools.

**Symptom.** With 200 Mbit/s between the replicas and a gateway, one export of keys of 255 bytes delayed claims by 1.7 s.

**Cause.** Pages and the answers to claims share one queue for each child, and up to 8 pages of 5 MB per shard were in it.

**Fix.** A gateway has [512 KiB of rows in flight](bug-concurrent-exports-exhaust-memory.md), which take 84 ms at 50 Mbit/s. The collector keeps the rows that one shard has sent ahead of the others, and divides each step among the shards that are behind.

**Rejected.** Discarding those rows, as before, would advance a step by only one shard's part of it if blocks are large.

**Cost.** One round trip for each 512 KiB.

**Test.** `test_export_delays_no_claim_beyond_500_ms`.
