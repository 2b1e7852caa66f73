# Subscribers behind nginx got the alarm 18 s late

**Found by** an independent model-run test of the clients and proxies. **Open** beyond a gateway's heartbeat budget.

**Symptom.** After a gateway's host went silent, nginx kept the event streams of clients without a library for 18 s.

**Cause.** Only its read timeout lets nginx detect a silent upstream, and that had to exceed the 15 s between heartbeats.

**Fix.** `examples/nginx.conf` requests a heartbeat every 2 s and reads with a timeout of 3 s. nginx selects the timeout before the response, so a longer interval
would end every stream after 3 s. It therefore sends `Prefer: handling=strict`, which makes a gateway refuse instead, and then repeats the request with the former timeout.

**Cost.** Each stream behind nginx takes half a heartbeat a second of the [budget](bug-heartbeats-saturate-gateway.md), and ends if its gateway stalls for 1 to 3 s.

**Why the rest cannot be fixed.** nginx has no keepalive times for upstream sockets, so each stream needs a write within its read timeout. At the measured 14 µs each, that is half
a core for 70,000 streams, which claims would lack. The budget ends at 16,000 such streams, or 2,000 of the libraries. Beyond it, only `net.ipv4.tcp_keepalive_*` on nginx's host shortens the 18 s.

**Test.** `test_nginx_ends_the_event_stream_of_a_silent_host`, whose second case is expected to fail, `test_nginx_requests_heartbeats_within_its_read_timeout` and `test_heartbeat_budget.py`.
