# A TypeScript subscriber never probed a restarted gateway

**Found by** an independent model-run test of the client libraries.

**Symptom.** After one gateway's crash and another's pause, the alarm came after 3.2 to 3.5 s.

**Cause.** Only the selection of a gateway probed the failed ones, and a client that just subscribes selects none.

**Fix.** The search for a healthier gateway probes them too, as in Go.

**Cost.** At most two probes a second for each failed gateway.

**Test.** "the search for a healthier gateway finds one that has recovered" in `recovery.test.ts`.
