# Reads of a sale failed after a shard leader's clock had jumped

**Found by** a sweep of the simulator at 0e9c1c7: `mixed` seed 99675 and `overload` seed 15574.

**Symptom.** In a healthy cluster, every read of one sale got `unavailable` for about 2 s.

**Cause.** The shard dropped a settle request at a deadline of its own, which the jump had passed. The root still waited for that reply, and ends a sale's settlements in order.
At that commit, both seeds drop two requests just before the stall, and both pass if the shard keeps them.

**Fix.** Since d14ed96, only the root ends a request. That commit had no test.

**Test.** The simulator's `check_clock_jump`, which detects the mutation `settle_request_dropped` in 10 of 100 `none` seeds.
