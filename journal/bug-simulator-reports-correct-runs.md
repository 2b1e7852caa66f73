# Two checks of the simulator failed correct runs

**Found by** sweeps of the simulator. Neither is a defect of the server.

## A receipt that appears during the final audit

**Symptom.** In `mixed` seed 101640 at ffb07a0, a seat was unconfirmed in a read and in the ledger, and missing from the gap report that followed.

**Cause.** A trace of the delivery maps confirms it: the shard's leader of term 4 had recorded the seat's receipt without committing it. Leader balancing elected that replica again
between the audit's two listings, and it then [logged the receipt](bug-acknowledged-seat-reverts.md). The reply had been written, so both answers were right.

**Fix.** If a shard's term has changed since the audit's read, a later listing may have fewer gaps and unconfirmed seats, but never more. No seed of the present code is known to reach this case.

## A gateway that resumes many deferred claims

**Symptom.** In an `overload` seed, a gateway failed the check against busy loops.

**Cause.** Tens of thousands of claims had waited for the directory. A gateway resumes 4,096 in each flush and asks for the next at once, and the check allowed 20 such flushes.

**Fix.** A gateway gets one more for each 4,096 claims that it has received. A review found that slightly loose, since it also counts claims that were not deferred. An endless loop still fails.
