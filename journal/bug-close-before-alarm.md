# A close just after the last seat gave contradictory answers

**Found by** an independent model-run test of recorded histories under faults.

**Symptom.** A successful close reported `open`, the deletion after it got 409, and a stream got `closed`, `sold_out`, `closed`.

**Cause.** For up to 500 ms between the last seat and the alarm, a sale reads as open and cannot be deleted. The close was answered within that time.

**Fix.** The root applies a close at once, and answers it after the alarm. Streams announce it after the alarm too. A deletion in that time, without a close, gets a version conflict after the alarm, so the gateway prepares the shards and repeats it.

**Rejected.** Delaying the command itself misses a last seat that is proposed but not applied yet.

**Cost.** Such a close takes up to 500 ms longer.

**Tests.** `test_close_between_the_last_seat_and_the_alarm` and `EarlyDeletion`.
