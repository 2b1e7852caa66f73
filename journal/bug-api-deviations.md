# Two small deviations from the API reference (open)

**Found by** an independent model-run test of the API.

**Symptom.** RESP's `OVERLOADED` errors for too many connections and subscriptions lack `retry_after_ms`. `opens_at` accepts `09:00:60Z`, which is no leap second.

**Cause.** The two errors bypass the common formatting, and `parse_timestamp` allows second 60 in every minute.

**Fix.** No fix was attempted.

**Test.** `test_refusal_of_*` and `test_second_60_is_refused_outside_a_leap_second` in `tests/cluster/test_known_api_issues.py`.
