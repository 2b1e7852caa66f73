# A gateway with spare CPU time stopped reading

**Found by** an independent model-run test of overloads.

**Symptom.** Each of two gateways shared its core with two busy processes and used 8% of it. During an overload, 2 to 3 million claims timed out, and 25,000 to 38,000 seats became gaps.

**Cause.** `RefusalLimiter` compared only the time that a gateway waits for a core with the time that it runs. That ratio is the same for a gateway that is mostly idle.

**Fix.** The limit starts only after the gateway has run or waited for 90% of 1.9 s, when its refusals are late anyway. It ends when a connection that it has paused closes,
because a client that times out loses its seats in flight and sends every unread claim again. The same load then had no timeout and no gap, in one run.

**Failed attempts.**

- No limiter, with the [cheaper refusals](bug-claims-unread-after-starvation.md). With a backlog of over 10 s of capacity and clients that wait for 10 s, goodput was about 20,000/s, against 80,000/s with the old limiter. One concurrent pair, at a steal time of 50%.
- Closing a connection whose input is old. Its claims get no answer, and a bulk client's input is always old.

**Cost.** A gateway that keeps up now refuses every retry in time, and that CPU time is missing for the shards on its core; see [the slow recovery](bug-slow-recovery-from-starvation.md).

**Test.** `RefusalLimiterTest`: `GatewayWithSpareTimeIsNotLimited`, `IdleTimeEndsTheLimitUnlessAPauseCausedIt` and `CloseOfAPausedConnectionEndsTheLimitForTheRequestTimeout`.
