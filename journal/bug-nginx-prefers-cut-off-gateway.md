# nginx sent every request to a gateway that was cut off

**Found by** an independent model-run test of the clients and proxies.

**Symptom.** With 40 subscriptions through `examples/nginx.conf`, 11 of 11 claims failed for 30 s while one of two gateways was healthy.

**Cause.** `least_conn` counts event streams, and a cut-off gateway ends its own. nginx has no health check.

**Fix.** The example balances at random, so a retry is independent of the attempt before it.

**Rejected.** Counting 503 as a failure marks every gateway as failed when one shard is down. Round robin can keep step with a single client's requests.

**Cost.** A cut-off gateway still gets its share of first attempts.

**Test.** `test_nginx_does_not_prefer_a_gateway_without_event_streams`.
