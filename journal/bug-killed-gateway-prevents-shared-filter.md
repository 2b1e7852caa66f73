# A killed gateway made the others fetch private filters

**Found by** the work on [the shared filter](filter-transfer.md), whose entry had recorded it as a limit.

**Symptom.** If a gateway was killed while it allocated a filter's shared file, the host's other gateways waited for 2 s and then fetched a copy each.

**Cause.** Only the file's creator allocated it, and the others could not tell a dead creator from a slow one.

**Fix.** Whichever gateway gets a non-blocking `flock` on the short file allocates it. The kernel releases that lock at its holder's exit.

**Limit.** A gateway that is paused during the allocation still causes private copies.

**Test.** `SharedMemoryTest.CompletesAndSharesTheFileOfAProcessThatExitedDuringTheAllocation`.
