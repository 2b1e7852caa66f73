# Three kinds of request wait for a dead shard (open)

**Found by** independent model-run tests of the API, the tree and client histories.

**Symptom.** They take 1.4 to 1.9 s instead of failing early: a batch that precedes a read and another batch, a batch at a gateway that started during the outage, and a winner's retry after the sell-out.

**Cause.** By reading, in that order: `RequestDispatcher` suspends the batch timeout while any request waits for a read, `OutageTracker` misses an outage that began before it started, and a gateway's early refusal ends without new keys.

**Fix.** No fix was attempted.

**Test.** The three tests of a stopped shard in `tests/cluster/test_known_api_issues.py`.
