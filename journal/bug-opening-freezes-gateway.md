# Bug: an opening froze a gateway

**Found by** an independent model-run test of the tree, with 384,000 claims in flight at one gateway while a sale opened.

**Symptom.** The gateway's event loop stopped for up to 19 s. Every connection and every other sale's alarm waited.

**Cause.** A claim that predates an opening is refused by its shard and becomes a task, which keeps the claim's deadline. `TaskRunner` kept tasks
in a sorted deque. The shards return the claims of one period one shard after another, so most insertions were in the middle, and took quadratic time in total.
The elements of batches for a sale that the gateway does not know yet took the same path, and all of them in one flush.

**Fix.** The tasks are in a tree. One flush resumes at most 4,096 waiting elements, rounded up to a batch, and asks for another flush at once.

**Cost.** One more allocation for each task. A claim that its shard decides at the first attempt has no task.

**Result.** The longest `PING` during eight openings fell from 2.71 s to 0.18 s.

**Tests.** `TaskRunnerTest.StartingTasksOutOfOrderIsNotQuadratic` and `ResumesWaitingBatchesOverSeveralFlushes`.
