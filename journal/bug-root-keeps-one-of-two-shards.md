# The root served one of two shards, although it could serve both

**Found by** an independent model-run test of cuts between replicas.

**Symptom.** The root's leader lost one shard's leader and handed over. Its successor then lost the other shard's three replicas, and the third root replica was stopped. That shard's claims and all reads failed until the cuts healed.

**Cause.** A return to the first replica gains one shard and loses one, so `CutPolicy` declined it. The first shard would have followed the root to a replica that reaches it.

**Fix.** The [search for a hidden path](bug-hidden-path-to-the-root.md) also selects a follower that hears the lost shard itself. It starts after 2 s, which gives that shard time to move first.

**Rejected.** Counting a shard as lost only if none of its replicas is connected: a cut connection looks open for seconds, so the root would bounce during every double cut.

**Cost.** If no replica can serve every shard, the root's leader changes every 2 to 32 s.

**Test.** The simulator's mode `hidden_path`; 21 of 30 seeds failed before the fix.
