# SUBSCRIBE with several channels lost an alarm

**Found by** an independent model-run test of the Redis clients.

**Symptom.** With the first of two sales sold out, node-redis never got that sale's alarm, and phpredis got neither.

**Cause.** Each channel's first message followed its own confirmation. Redis sends all confirmations of a command first, and these clients rely on that.

**Fix.** The gateway does the same.

**Cost.** None.

**Test.** `test_subscribe_confirms_every_channel_before_the_first_message`.
