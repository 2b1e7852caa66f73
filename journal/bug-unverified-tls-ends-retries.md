# A lost connection counted as a rejected certificate

**Found by** an independent model-run test of the client libraries.

**Symptom.** With `rejectUnauthorized: false`, TypeScript ended 5 of 5 claims without a retry after a gateway's crash.

**Cause.** Node.js sets `authorizationError` also on a connection that it accepts.

**Fix.** A certificate counts as rejected only if that is the request's error.

**Cost.** None.

**Test.** "a lost connection is retried with rejectUnauthorized: false" in `recovery.test.ts`.
