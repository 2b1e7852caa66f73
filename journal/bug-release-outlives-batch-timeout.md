# A request took effect after its batch's timeout and a refused retry

**Found by** an independent model-run test of recorded client histories.

**Symptom.** A gateway was cut off from one of two shards for 0.4 s. A batch of releases got `unavailable` for that shard's keys after 250 ms, and the retry through another gateway `no_seat`. The keys then claimed, and lost their holds when the cut healed: 12 of 12. Claims took seats after `not_open` in the same way.

**Cause.** The batch's timeout answers the client, but leaves the requests in their lanes. When the shard's fence refused them, the gateway sent them again with a current stamp.

**Fix.** `TaskRunner::send_request`, through which every further attempt passes, sends no claim or hold request that is no longer awaited. The simulator's gateways now time batches out too.

**Rejected.** Remembering the expired requests of closed connections would let a release finish whose client has only left. That needs a table which an outage fills.

**Cost.** A release whose client closes the connection before the reply can be dropped, like a claim.

**Test.** `ExpiredRequestTest.ReleaseEndsWithItsProbe`. The simulator's random timeouts found the mutation `expired_request_takes_step` in only 2 of 6,000 `mixed` seeds;
`check_expired_release` finds it in 20 of 100 `cut` seeds.
