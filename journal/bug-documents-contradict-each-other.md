# The documents contradicted each other

**Found by** a model-run comparison of the documents' promises.

**Symptom.** Eleven general statements omitted a case that another page described: upgrades, undetected losses, retries, `closes_at` and smaller quantities with holds,
the waitlist of an old sale, a deleted name, closing a library client, `memory_full` in a library, cancelled calls, and groups of five.

**Cause.** Later features were documented on their own pages only.

**Fix.** Each general statement now names its case. Only `memory_full` needed a change of behavior: the libraries report it as an unknown outcome.

A later comparison found a twelfth. After a shard's loss, the guarantees stopped "the sales that had seats there", and the runbook those that "lost seats". Every release has compared each sale by itself, so the two
agree only if all disks were empty. The guarantees now say so.

**Test.** None.
