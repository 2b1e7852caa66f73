# One admin request was applied twice

**Found by** an independent model-run test of the tree, which dropped a combiner's answers.

**Symptom.** A `resume` or an edit was applied, a second client reversed it and got 200, and the first was applied again: 8 of 8 trials.
In the same way a `pause` that had taken effect got 409.

**Cause.** The root refused the resent copy with a version conflict. The gateway took that for a stale record of its own, and retried with the new version.

**Fix.** A lane that has resent a request turns a refusal that says nothing about the other copy into `kIndeterminate`, which clients see as `unavailable`. Every level does
so, since a combiner can resend without its gateway's knowledge. An admin operation first synchronizes the gateway's directory, so that a stale record or an
earlier failure of the parent causes no such answer. A control whose sale is deleted before its final read also gets that status, instead of `unknown_sale`.

**Rejected.** The id of the last request in the sale's record is overwritten by exactly the request that must be protected.

**Cost.** One more read at the root for each admin request. One that meets both a failover and a conflict or refusal gets 503, and needs a retry.

**Test.** The simulator's `check_stale_copies`, and `RequestLaneTest`; the mutation `stale_conflict_retried`.
