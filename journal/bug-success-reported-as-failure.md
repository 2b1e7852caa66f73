# A repeated request reported its own success as a failure

**Found by** an independent model-run test of the operator's commands; `conditional-requests.md` had recorded the 412.

**Symptom.** `sale delete` deleted the sale and exited with 1 when its reply was lost. After a failover, `PUT` with `If-None-Match: *` got 412 for the sale that it had created.

**Cause.** The second copy saw the effect of the first, and nothing connected the two.

**Fix.** The gateway draws the new sale's hash key, and the root answers `kCreated` to a request with the existing sale's key. `sale delete` accepts
`unknown_sale` after an unanswered attempt if the sale existed at its start, so a misspelled name still fails.

**Cost.** None.

**Test.** `RootStateTest.AnswersCreatedOnlyToTheCopiesOfTheRequestThatCreatedTheSale`, the simulator's `check_stale_copies` with the mutation `stale_creation_exists`, and
`tests/cluster/test_stale_commands.py`.
