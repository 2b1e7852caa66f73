# A reconnecting subscriber missed the alarm of a deleted sale

**Found by** an independent model-run test of the client libraries.

**Symptom.** A sale sold out and was deleted during a reconnection. The subscription ended with `unknown_sale`.

**Cause.** The gateway had the deleted sale's alarm, but answered every request for its stream with 404.

**Fix.** The libraries mark a reconnection with `Last-Event-ID`. The gateway then streams the alarm and `deleted`. A new subscription still gets 404.

**Rejected.** Turning the 404 into `deleted` in the library would hide a missed alarm.

**Cost.** None. After 256 further deletions the record is gone, and the subscription ends with `unknown_sale`.

**Test.** `test_subscriber_gets_the_alarm_of_a_sale_deleted_during_its_outage`.
