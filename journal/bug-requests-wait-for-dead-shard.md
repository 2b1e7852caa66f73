# Three kinds of request waited for a dead shard

**Found by** an independent model-run test of the API, the tree and client histories.

**Symptom.** They took 1.4 to 1.9 s instead of failing early: a batch that precedes a read and another batch, a batch at a gateway that started during the outage, and a winner's retry after the sell-out.

**Cause.** In that order: a batch whose timeout is suspended behind a read blocked the queue of timeouts, `OutageTracker` knew only groups that it had once reached, and the early refusal depended on the share of filtered claims.

**Fix.** The dispatcher skips suspended timeouts. A gateway expects every shard of a sale that it knows. The early refusal needs only the outage and the filter.
A later reading of the code found that batches of a sale with one shard were exempt too; they no longer are.

**Cost.** None.

**Test.** The four tests of a stopped shard in `tests/cluster/test_known_api_issues.py`, and `OutageTrackerTest`.
