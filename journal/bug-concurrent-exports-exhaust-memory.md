# Concurrent exports exhausted a shard leader's memory

**Found by** an independent model-run test of the operator's tools.

**Symptom.** 16 exports of 200,000 keys of 255 bytes ended replicas up to 24 times under a limit of 768 MiB, and stopped another sale for up to 18 s.

**Cause.** The leader encoded every requested page at once, up to 5 MB each, and an export requests 8 at a time.

**Fix.** A gateway collects pages in steps, which together have 512 KiB. A page that is 500 ms old ends with the rows that it has, so a waiting page needs one step to be answered. A shard serves 16 MiB of steps at a time, and refuses others before it encodes them.

**Rejected.** A limit on the answer queue alone misses the bodies that wait for a commit. One page at a time, whatever its size, cut pages of 20 rows from 12,500 to under 550 a second; an independent test found that. Steps of a fixed size in proportion to `limit` then failed a seat with 1,000 holders, so a page's steps double.

**Cost.** Large pages of one gateway no longer overlap, and a page can be shorter than its `limit`. Wire format 5.

**Test.** `test_pages_of_concurrent_exports_fit_into_memory`, `PageLimitsTest.ConcurrentPagesShareOneStepOfBytes`, `PageLimitsTest.SmallPagesOverlap`.
