# Two root failovers stop every shard while one is down (open)

**Found by** an independent model-run test of client histories.

**Symptom.** One shard is down. The root's leader is cut off, and the cut then moves to its successor. No shard grants a seat until the dead one returns.

**Cause.** Each leader draws a new verification id (`Replica::update_role`). The first leader never learns its successor's, so the voters of the third election disagree, and its winner waits for every shard.

**Fix.** No fix was attempted. It needs a change of the Spin model first.

**Test.** `test_shard_serves_after_two_root_failovers_while_another_is_down` in `tests/faults/test_known_issues.py`.
