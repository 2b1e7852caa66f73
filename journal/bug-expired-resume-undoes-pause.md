# An expired resume undid a later pause

**Found by** an independent model-run test of the tree, with all parents of one gateway paused.

**Symptom.** A `resume` got 503, and a `pause` then returned 200. Ten seconds later the sale reopened.

**Cause.** The sale was still paused, so the `pause` changed nothing and kept the version that the delayed `resume` named.

**Fix.** Every accepted creation, edit or control raises the version, except the repeated deletion of a deleted sale. The commands have new tags: versions
determine the ids of later sales, so the entries of disk format 3 must replay without the new rule.

**Cost.** A request that changes nothing sends the sale's record to every node.

**Test.** `RootStateTest.RefusesADelayedCopyAfterARequestThatChangedNothing`, and the simulator, in which a request with an unknown outcome may no longer undo a
later one; the mutation `stale_version_kept`.
