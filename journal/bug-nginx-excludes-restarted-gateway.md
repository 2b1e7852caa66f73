# A rolling restart behind nginx failed claims while subscribers arrived

**Found by** an independent model-run test of the example proxies.

**Symptom.** With 50 new event streams a second, 16 to 39% of the claims got 502.

**Cause.** nginx clears a server's failure when its next request ends. If that was a stream, the restarted gateway stayed excluded while the other stopped.

**Fix.** Event streams have an upstream of their own, which excludes no server.

**Cost.** A new stream can wait 500 ms for a silent host.

**Test.** `test_event_streams_do_not_keep_nginx_from_a_restarted_gateway`.
