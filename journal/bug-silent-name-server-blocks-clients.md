# One silent name server failed commands and TypeScript calls

**Found by** an independent model-run test of a deployment with DNS names.

**Symptom.** Each lookup took 5 s. `status`, `sale` and the TypeScript library failed on a healthy cluster.

**Cause.** Each attempt started its own lookup, and abandoned it at its timeout.

**Fix.** Attempts share a pending lookup. A later one waits 100 ms for a new result, and then uses the previous addresses. A command gives the first
lookup of a name 5 s more, because `status` has no second attempt. Go's resolver already shares lookups.

**Cost.** `status` takes 7 s instead of 2 s if a name cannot be resolved. During slow lookups, one connection can go to a name's former address.

**Test.** `test_command_outlasts_a_silent_name_server`, and "one slow lookup serves later attempts and connections" in `recovery.test.ts`.
