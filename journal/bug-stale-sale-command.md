# A finished `sale` command ran again

**Found by** an independent model-run test of the operator's commands, with one gateway paused.

**Symptom.** A command timed out at that gateway, succeeded at another and exited with 0. The gateway later executed the first attempt: a paused sale sold, and
30 seats were sold after an edit of the capacity to 10. A refused `delete` could likewise delete the ledger after the close.

**Cause.** Each gateway filled in the sale's current version, so the attempts shared no fence.

**Fix.** The command reads the version once, and sends it with every attempt as `Sale-Version`. It reads it again only after a conflict without any unanswered attempt.
With such an attempt, a conflict or a refusal that is not final is reported as an unknown outcome. A connection that was never established does not count.

**Rejected.** A gateway cannot tell a late attempt from a new request, so checks for a closed connection or of the arrival time only shorten the window.

**Cost.** One more request for each command.

**Test.** `tests/cluster/test_stale_commands.py`, whose proxy holds back the first attempt or drops its reply.
