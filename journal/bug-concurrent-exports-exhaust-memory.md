# Concurrent exports exhaust a shard leader's memory (open)

**Found by** an independent model-run test of the operator's tools.

**Symptom.** 16 exports of 200,000 keys of 255 bytes ended replicas up to 24 times under a limit of 768 MiB, and stopped another sale for up to 18 s.

**Cause,** from reading the code. The leader encodes every requested page at once, up to 5 MB each, and an export requests 8 at a time.

**Possible fix,** not tried. Limit the bytes of the pages in progress, before they are encoded.

**Test.** `test_pages_of_concurrent_exports_fit_into_memory` in `tests/cluster/test_replica_memory.py` is an expected failure, and passes without its trigger.
It requests the 96 pages of 12 exports.
