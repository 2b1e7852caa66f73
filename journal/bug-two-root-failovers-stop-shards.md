# Two root failovers stopped every shard while one was down

**Found by** an independent model-run test of client histories.

**Symptom.** One shard is down. The root's leader is cut off, and the cut then moves to its successor. No shard granted a seat until the dead one returned.

**Cause.** Each leader drew a new [verification id](verified-logs.md). The first leader never learned its successor's, so the voters of the third election disagreed, and its winner waited for every shard.
By the code, a deposed leader also dropped its id on seeing its successor's watermark.

**Fix.** A verified winner keeps the id; only a comparison draws a new one, and only a detected loss revokes it. `model/two_lost_disks.pml` still loses no commit, and now also checks
that no leader needs a comparison unless a replica has restarted. With `DROPPED=INHERITANCE` it shows this bug.

**Cost.** None.

**Test.** `RaftVerification.PassesWithTheVoteOfAReplicaThatMissedATerm` and `test_shard_serves_after_two_root_failovers_while_another_is_down`.
