# ioredis loses its subscription in a long outage

**Found by** an independent model-run test of stock Redis clients. **Open** with ioredis's default settings.

**Symptom.** A gateway was cut off for 8 s, killed, and restarted 85 s later. ioredis reconnected, but never got the alarm.

**Cause.** A cut-off gateway closes a new `SUBSCRIBE` without a confirmation. ioredis then knows the channel only as an unanswered command, which it
discards after 20 failed reconnections.

**Rejected,** by reasoning. An early confirmation would tell every client that no alarm has fired, which a cut-off gateway cannot know. After an error
reply, clients do not subscribe again. Leaving the command unanswered changes nothing once the gateway stops.

**Why no gateway can fix it.** By ioredis 6.2.0's `event_handler.js`, a connection that was `ready` passes on only its confirmed channels. The
subscription so survives the gateway's exit only if the gateway has done one of two things:

- Confirmed the `SUBSCRIBE`. A cut-off gateway must not, because its client would take it for a subscription that can get the alarm.
- Kept the connection from becoming `ready`, by failing or delaying its `INFO`, or with `loading:1`. A subscriber and a connection for claims send the
  same bytes until then. Every new ioredis connection would therefore get no `TRYAGAIN`, no winner's retry and no `sold_out` during an outage of the root, and its
  queued claims would be sent long after their callers have left.

A gateway that confirmed at once and then closed the connection would break the documented refusal. The loss would also remain possible, because a gateway can crash
between its replies to `INFO` and `SUBSCRIBE`.

ioredis reports the loss as an `error` event with a `MaxRetriesPerRequestError`.

**Mitigation.** The integration guide requires `maxRetriesPerRequest: null` for subscribers.

**Test.** `test_ioredis_subscription.py` passes with that setting, and is expected to fail without it.
