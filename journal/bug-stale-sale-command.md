# A finished `sale` command ran again

**Found by** an independent model-run test of the operator's commands, with one gateway paused.

**Symptom.** A command timed out at that gateway, succeeded at another and exited with 0. The gateway later executed the first attempt: a paused sale sold, and
30 seats were sold after an edit of the capacity to 10. A refused `delete` could likewise delete the ledger after the close.

**Cause.** Each gateway filled in the sale's current version, so the attempts shared no fence.

**Fix.** The command reads the version once, and sends it with every attempt as `Sale-Version`. It reads it again only after a conflict without any unanswered attempt.
With such an attempt, a conflict or a refusal that is not final is reported as an unknown outcome. A connection that was never established does not count.

**Rejected.** A gateway cannot tell a late attempt from a new request, so checks for a closed connection or of the arrival time only shorten the window.

**Why not every repetition can be safe.** The API had promised that. In execution A the network delays a `resume`, its retry succeeds, a `pause` returns, and the first attempt then arrives.
In B the first attempt is lost, and the operator sends a new `resume` with the same bytes at that moment. Every node has the same inputs in both. B requires the sale to open, and A forbids it.
The same pair exists for an edit, for a claim whose retry got `not_open`, and for a release whose retry got `no_seat`. Only something that the client adds, such as the version, separates them.

**Cost.** One more request for each command.

**Test.** `tests/cluster/test_stale_commands.py`, whose proxy holds back the first attempt or drops its reply.
