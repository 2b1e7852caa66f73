# The example proxies repeated requests that a gateway had received

**Found by** an independent model-run test of the clients and proxies.

**Symptom.** A gateway paused for 4 s behind `examples/nginx.conf`. nginx repeated a `resume` at the other gateway, the operator paused the sale, and the
first copy then reopened it. An edit was undone in the same way, and a key refused with `not_open` got a seat. Every client had sent once.

**Cause.** Both examples assumed that any request can be repeated safely. That holds only while no later request depends on its answer.

**Fix.** Both repeat a request only if no gateway has received any of it, and otherwise report 502 or 504. nginx has no setting for that, so an
`error_page` tests `$upstream_bytes_sent`. The repetitions had also hidden three races of a stopping gateway, which now:

- drops SYNs for 100 ms before it closes its listeners, because the close resets handshakes whose clients have already sent;
- accepts its queue;
- answers the next request of each active HTTP connection with `Connection: close`, and closes the others after 1 s idle. nginx reuses one for 500 ms.

**Rejected.** Without `timeout`, nginx still repeats after a crash. Without `non_idempotent`, it still repeats `PUT` and `DELETE`. No gateway can
recognize the stale copy, since it equals a new request that arrives at that instant.

**Cost.** Clients see the requests that were in flight at a crashed or paused gateway fail, and must retry them. A stop takes 0.1 to 1.2 s longer,
and a connection that starts in those 100 ms waits for its connect timeout.

**Tests.** `tests/cluster/test_proxy_examples.py`, `tests/unit/api/drain_test.cpp`, `test_rolling_restart_behind_nginx_fails_no_request`.
