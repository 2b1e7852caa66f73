# Adding many seats to a waitlist blocks the sale's reads (open)

**Found by** an independent model-run check of recorded client histories.

**Symptom.** After one edit had made 4 million offers, reads and `pause` got 503 for about 4 s.

**Cause,** from reading the code. A read waits until the shard has logged every assignment, and those arrive at 4,096 for each commit.

**Possible fix,** not tried. Assign at most a window ahead of each shard, or read at the published position.

**Test.** `test_sale_is_readable_after_an_edit_adds_many_seats` in `tests/cluster/test_bulk_operations.py` is an expected failure, and passes without its trigger.
With syncs of 20 ms, 1 million offers suffice.
