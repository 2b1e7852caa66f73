# Groups of five failed with many shards

**Found by** an independent model-run test of the tree.

**Symptom.** With groups of five, 22 shards made idle reads take 680 ms at 50 gateways. For 50 shards `plan` itself predicted 22,413 messages/s at the root, and with 52 no gateway stayed ready.

**Cause.** The root reserved 40 frames/s for each shard follower, although `divide_among_children` gives backup links a tenth of the rate at most. That left its other children nearly nothing at 22 shards,
and a negative rate above. `ParentIndex` had 8 bits.

**Fix.** The shards' links get at most 10,000 frames/s, so the other children keep 2,667 or more, and `plan` need refuse no shard count. `ParentIndex` has 16 bits.

**Cost.** With over 25 shard followers, the root echoes their heartbeats up to half as often.

**Tests.** `RatePredictionTest.EveryShardCountLeavesTheRootABudgetForItsChildren`, and the cluster tests with 22, 50 and 52 shards of five.
