# A rolling restart failed requests behind HAProxy

**Found by** an independent model-run test of the example proxies.

**Symptom.** In 12 restarts of two gateways, about 150 of 1,610 claims got HAProxy's 503.

**Cause.** The checks took up to 1 s to readmit the restarted gateway, and could remove the next, draining one sooner.

**Fix.** While no gateway is up, `examples/haproxy.cfg` uses a second backend whose check accepts a draining gateway, for HTTP and for RESP. None of 1,515 claims then failed.

**Failed attempt.** `rise 1` still failed 14 claims.

**Cost.** Twice as many health checks.

**Test.** `test_haproxy_uses_a_draining_gateway_if_no_other_is_ready`.
