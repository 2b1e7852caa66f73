# Two small deviations from the API reference

**Found by** an independent model-run test of the API.

**Symptom.** RESP's `OVERLOADED` errors for too many connections and subscriptions lack `retry_after_ms`. `opens_at` accepts `09:00:60Z`, which is no leap second.

**Cause.** The two errors bypass the common formatting, and `parse_timestamp` allows second 60 in every minute.

**Fix.** Both errors use `encode_resp_error`. Second 60 is accepted only in the last minute of a month in UTC, where RFC 3339 allows a leap second.

**Cost.** None.

**Test.** `test_refusal_of_*` in `tests/cluster/test_client_limits.py`, and `TimestampTest.AcceptsSecond60OnlyAtTheEndOfAMonthInUtc`.
