# A confirmed key accepted any expires_at

**Found by** an independent model-run test of holds and the waitlist.

**Symptom.** A second confirmation with another `expires_at` got 200 instead of 409 `hold_mismatch`.

**Cause.** The answer followed the key's status alone.

**Fix.** It also compares the request's `expires_at`, if the key has one.

**Cost.** None.

**Test.** `test_confirmed_key_refuses_another_expires_at`.
