# Subscribers behind HAProxy missed the alarm after a host went silent

**Found by** an independent model-run test of the clients and proxies.

**Symptom.** After a gateway's host lost power, its RESP subscribers had no alarm for 75 s, and an event stream got it after 12 s.

**Cause.** The clients' keepalives end at the proxy, which sent none of its own.

**Fix.** `examples/haproxy.cfg` sets TCP keepalives and a user timeout of 3 s towards the gateways. nginx takes its keepalive times only from the
kernel's settings, so `examples/nginx.conf` enables them and lowers an event stream's read timeout from 60 to 18 s.

**Cost.** One keepalive per second on each idle connection.

**Limit.** nginx needed [another fix](bug-nginx-subscriber-gets-alarm-late.md).

**Test.** `test_haproxy_ends_the_connection_of_a_silent_host`.
