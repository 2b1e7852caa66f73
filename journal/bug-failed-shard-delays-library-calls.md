# A failed shard delayed a library's calls for the other shards

**Found by** an independent model-run test of the client libraries.

**Symptom.** One client sent 300 claims a second to 100 sales while one of two shards was stopped. The healthy shard's keys took 1.6 s at the median,
and 7 s at 1,000 claims a second to 1,000 sales, for as long as the outage lasted.

**Cause.** With many sales, most batches have one key. The gateway took such a batch for a single request, which waits 1.4 s for a leader. Each held one of the
128 permits that the libraries have had for first attempts since 0.4.0, so about 90 of them a second exhausted the permits.

**Fix.** The form of the request decides, not its key count. A batch of any size gets `unavailable` at once for a shard that has had no leader for 0.9 s, as
`docs/api.md` says. A single request still waits. The two medians are now 4 and 10 ms.

**Cost.** After an outage of more than 0.9 s, a library's call resumes at its next retry, up to 1 s later.

**Still open.** The batches that are sent in the first 0.9 s still wait, because that is what carries them through a failover. At 1,000 claims a second to 100 sales,
they delayed healthy keys by up to 1.3 s, once (`test_start_of_a_shard_outage_delays_no_other_key`, expected to fail). Returning the permit of a waiting attempt
would remove the bound on connections, and was not tried: a client cannot tell the keys of the two shards apart, so that load needs 450 more connections within 0.9 s.
A TypeScript client opens [200 to 400 a second](bug-heartbeats-saturate-typescript-client.md) over TLS, so the handshakes would delay the healthy keys as long.

**Test.** `test_only_a_single_request_waits_for_a_shard_with_an_outage`.
