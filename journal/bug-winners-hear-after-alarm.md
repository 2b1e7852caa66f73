# Winners hear after the alarm (narrowed; the rest is impossible)

**Found by** an independent model-run check of 800 gateways at 3 million attempts/s on a slow machine.

**Symptom.** 5,952 winners got their replies after the alarm. Every seat was correct.

**Causes.** The root waited 500 ms for the winners' receipts, even while they were still arriving, and the granted p99 of a similar run was 642 ms. A new root leader
did not wait at all. The 500 ms also began at the seal's commit, so a slow commit postponed the alarm.

**Fix.** The alarm keeps waiting until no receipt of the sale has arrived for 250 ms, for at most 700 ms from the last grant's time. Receipts are evidence of live gateways, so a dead one
extends nothing. A new leader waits until 500 ms after that time, however long the failover took. After a commit of over 550 ms, the winners still get 150 ms.

**A failed attempt.** The first limit was 1 s. An independent test crashed one gateway, retried its keys one by one, and paused another just before the alarm.
A library needs over 1 s to leave a paused gateway, so its subscribers got the alarm after up to 2.25 s.

**Rejected.** A fixed wait of over 1 s would cover one gateway that is paused for 1 s, but would also apply to every silent host. Two elections, or a failover and a healed link,
then exceed the alarm's 2 s. Learning of closed connections would exempt only killed processes.

**What is impossible.** In execution A a gateway is paused just before it writes a winner's reply, and resumes after 3 s. In B it never resumes. For 3 s the other nodes have
the same inputs in both. B requires their alarm within 2 s, so in A it precedes the reply. No check before the write helps, because the pause can follow the check. The seat was
granted before the alarm all the same. Between 500 ms and that limit, the wait is a trade against the time for failovers.

**Cost.** In a sale with unconfirmed seats from an earlier failure, the alarm waits 250 ms after the last receipt, where it did not wait. Under late receipts it can take 700 ms instead of 500 ms. After a commit of over 200 ms, the winners have less time than before.

In [six runs of `on-sale-peak` against the parent commit](benchmarks-0.5.0.md#the-wait-for-late-receipts), without faults, the alarm took 52 to 140 ms instead of 60 to 110 ms, and a median of 83 instead of 68 ms.
In three of `on-sale`, it took 98 to 121 ms instead of 65 to 146 ms. The fix's runs had more steal time, and the measured commit still had the limit of 1 s.

**Tests.** The alarm's cases of `LateReceiptTest`. `test_winner_at_a_slow_gateway_hears_before_the_alarm` stays an expected failure. The run with 800 gateways on a slow machine was not repeated.
