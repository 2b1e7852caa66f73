# nginx returned subscribers to a cut-off gateway

**Found by** an independent model-run test of the client libraries behind the example proxies.

**Symptom.** With one of two gateways cut off, 1 to 4 of 100 alarms took over 2 s, and up to 3.5 s.

**Cause.** Each reconnection reached that gateway with a probability of one half, got its 503, and backed off.

**Fix.** `examples/nginx.conf` passes a request for a stream to the next gateway after a 503. The latest alarm then took 1.2 s.

**Cost.** While the root has no leader, such a request goes to each listed gateway in turn, until its client leaves. Its 503 took 3.8 s instead of 1.9 s with two gateways.
`proxy_next_upstream_timeout` would bound that, but would also end the failover from a paused gateway, which takes 3 s.

**Test.** `test_nginx_opens_an_event_stream_at_a_gateway_that_is_not_cut_off`.
