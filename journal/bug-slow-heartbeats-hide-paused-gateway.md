# Subscriptions beyond the heartbeat budget stayed on a paused gateway

**Found by** the model that added the [heartbeat budget](bug-heartbeats-saturate-gateway.md).

**Symptom.** Behind `client_port`, library subscriptions beyond a gateway's first 2,000 got the alarm 19 s after that gateway was paused.

**Cause.** Such a stream has a heartbeat only every 15 s, and the host's other gateway answered the probes of its URL.

**Fix.** The stream's response names its process in `Gateway-Instance`. The libraries request `/v1/instance` on new connections until one reaches that process,
and then probe it there every 500 ms, once for all of their streams. After 1 s without a reply they reconnect. The alarm took 1.5 s.

**Rejected,** by reasoning. A heartbeat every second for all streams takes a whole core at 70,000. A gateway's own port may be closed to clients.
A public route would lose its connection to the authentication timeout every minute.

**Cost.** One connection and two requests a second for each client and gateway process with such streams. Behind an HTTP proxy, most of those requests open a connection.
A client with a single URL can [reach the paused gateway again](bug-reconnection-waits-for-paused-gateway.md).

**Test.** `test_subscriptions_beyond_the_heartbeat_budget_leave_a_paused_gateway`, `TestSubscriptionProbesTheProcessOfAStreamWithoutShortHeartbeats`, and its counterpart in `recovery.test.ts`.
