# Holds that started during an overload got no extra time

**Found by** an independent model-run test of holds, in which another sale's waitlist was polled faster than its shard could answer.

**Symptom.** 21 to 26 of 60 customers lost a hold of 4 s after about 4 s, while every confirmation was refused.

**Cause.** The [allowance for degraded time](bug-holds-expire-during-overload.md) belongs to the sale, and was used up `hold_seconds` into the overload.

**Fix.** A timer that starts during a degradation is extended by the used part of the allowance, at most `hold_seconds`. The extension is logged in
`AdvanceTimers::pending_time_us`, so no format changes. It does not count towards the allowance, which would otherwise grow with each hold.

**Failed attempt.** At first, timers did not start while time was withheld, so that time counted twice and a hold could last three times its time.

**Cost.** A hold that starts near the end of a long overload expires up to `hold_seconds` late.

**Limit.** Lookups share the lane of confirmations and can still displace them. A hold can expire in such a flood, after twice its time.

**Tests.** `TimerSchedulerTest.EveryHoldLastsTwiceItsDurationInEndlessDegradation` and `DoesNotExtendAHoldThatStartsAfterTheDegradation`.
