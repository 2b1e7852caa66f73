# Go's transport repeated a void without the library's knowledge

**Found by** an independent model-run reading of the Go library.

**Symptom.** With a mock gateway that closed a reused connection, the void of a key with `../` returned `unknown_sale` as an `APIError`, although its first
copy could still take effect.

**Cause.** That void carries `Idempotency-Key`. `net/http` repeats a request with this header if a reused connection fails, so the library counted one attempt.

**Fix.** The library sends the name in lower case. `net/http` looks only for the canonical form, so the library's own retry is the only one.

**Cost.** None.

**Test.** `TestVoidWhoseIdleConnectionFailsCountsAsAnAttempt`.
