# A rolling restart behind nginx could fail requests

**Found by** a repeated run of `test_rolling_restart_behind_nginx_fails_no_request`, which failed once.

**Symptom.** Claims got 502 with "no live upstreams" when the second gateway stopped, 2.1 s after the first was back.

**Cause.** A stopping gateway ignores new connections for a moment, so one timed out 500 ms later, after the restart. nginx compares whole seconds, so `fail_timeout=1s` then
excluded the gateway for up to 2 s more. That exceeds the other gateway's drain period of 2 s.

**Fix.** `fail_timeout=0` excludes a gateway only for the rest of the second. A second attempt can then meet the same gateway, so an unsent request has a third.

**Rejected.** A longer drain period changes a documented default. `proxy_next_upstream` also repeats a `PUT` or `DELETE` that was sent.

**Cost.** nginx tries a dead gateway once a second instead of every other second.

**Tests.** `test_nginx_uses_a_restarted_gateway_before_the_next_one_has_drained`, and `test_nginx_does_not_repeat_a_second_attempt_that_it_has_sent`.
