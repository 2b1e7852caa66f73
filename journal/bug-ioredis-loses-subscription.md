# ioredis loses its subscription in a long outage

**Found by** an independent model-run test of stock Redis clients. **Open** with ioredis's default settings.

**Symptom.** A gateway was cut off for 8 s, killed, and restarted 85 s later. ioredis reconnected, but never got the alarm.

**Cause.** A cut-off gateway closes a new `SUBSCRIBE` without a confirmation. ioredis then knows the channel only as an unanswered command, which it
discards after 20 failed reconnections.

**Rejected,** by reasoning. An early confirmation would tell every client that no alarm has fired, which a cut-off gateway cannot know. After an error
reply, clients do not subscribe again. Leaving the command unanswered changes nothing once the gateway stops.

**Mitigation.** The integration guide requires `maxRetriesPerRequest: null` for subscribers.

**Test.** `test_ioredis_subscription.py` passes with that setting, and is expected to fail without it.
