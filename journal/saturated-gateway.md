# A gateway whose own thread is saturated

## Problem

In 0.5.0 the backlog in the sockets was invisible. A saturated gateway served requests in their order until their clients timed out, each timeout turned the seats in flight into gaps, and with
timeouts of 250 ms a burst of TLS connections got nothing. It cannot refuse the excess: [a refusal costs 65 to 80% of a grant](overload-simulation.md).
With few connections, the limit of 16,384 requests each also hid a shard's overload in the sockets.

## What the kernel tells

`SO_TIMESTAMPING` gives a TCP read the time of its last buffer, and `tcp_try_coalesce` gives a buffer the time of its newest segment. A client that wrote every 5 ms for 500 ms, before the first read:

| Bytes per write | The ages of consecutive reads, ms |
|-|-|
| 200 | 351, 252, 164, 64, 6 |
| 4,000 | 445 four times, 424, and then 0, because the rest had waited in the sender |

**The timestamp is only a lower bound on the age.** It starts a request's deadline. The upper bound is the time for which every read has left input in the socket (`TCP_INQ`).
A bulk job keeps its socket full too, so that bound applies only to clients with a stated or inferred timeout. Both come with the read, in one `recvmsg`.
A loopback write and read of 200 bytes took 8.2 to 9.1 µs with it, and 7.7 to 8.8 with `recv`, in three alternating runs. A read has up to hundreds of claims.

## Options

Simulated with one sale, 5 times the capacity and one seed each: the goodput as a percentage of the capacity, and the percentage of gaps. Each row adds to the previous one.

| Version | 8 connections, 250 ms | 2,000, 250 ms | 2,000, 1 s | 2,000, 2.5 s | New TLS, 250 ms | 1 s | 2.5 s |
|-|-|-|-|-|-|-|-|
| 0.5.0's rules | 64; 0.88 | 46; 8.8 | 84; 2.2 | 99; 0.46 | 0; 0.53 | 64; 0 | 99; 0 |
| Deadlines from the arrival | 63; 0.68 | 46; 8.8 | 85; 2.2 | **73**; 0.04 | 0; 0.53 | 64; 0 | **63**; 0 |
| Close at 35 to 70% of the timeout; an accept queue of 25% of it; no handshake for a client that has left | 42; 0 | 81; 0.04 | 75; 5.8 | 92; 1.2 | 99; 0 | 79; 0 | 86; 1.8 |
| From 15%, and 500 ms as the timeout of connections from an overload | 95; 0 | 91; 0.09 | 76; 5.5 | 79; 0 | | 85; 0 | 99; 0 |
| **A closed connection's input is not even discarded** | | 90; 0 | 92; 4.4 | 99; 0 | | | |
| That with the finished admission controller | 96; 0 | 86; 0 | 92; 4.1 | 99; 0 | 99; 0 | 86; 0 | 99; 0 |

The 42% was partly the simulator's: its clients did not close a connection that the gateway had closed, which the next row corrects.
Without the limit of 16,384 requests, `few_connections` has no timeout and no gap, instead of 473,000 and 2%.

What failed:

- Accepting 8 or 2 connections per iteration instead of 32, to save the cost of closing them again, gave 66 to 87% with 2,000 connections. Clients spread their requests over connections that wait for a SYN's retransmission, so the few open ones cannot fill the gateway.
- Accepting 256 raised the goodput, but doubled the gaps at 1 s.
- Spreading the closes over the whole timeout, instead of 275 ms, changed nothing at 1 s.

Serving the newest input first was not built: a connection's requests are ordered, and closing the late connections has that effect among them.

## With real processes

The gateway shared one core with busy loops, the replicas another, and the generator had the third. These are single runs on a busy machine, and the generator missed its schedule in all but the third row.

| Case | Gaps before | After | Failed claims before | After |
|-|-|-|-|-|
| 8 connections, batches, 2.5 million claims/s for 3 s at an overloaded shard | 122,026 | 0 | 4.1 million | 1.7 million |
| A fifth of a core, 600,000 claims/s for 2 s, timeout 2.5 s | 9,555 | 0 | 416,000 | 192,000 |
| The same, 250 ms and no retries | 11,075 | 0 | 985,000 | 908,000 |
| The same with 8 attempts, which saturated the generator | 28,225 | 9,223 | 1.07 million | 1.16 million |
| A seventh of a core, 2,000 TLS connections/s for 2 s, 500 ms and no retries | 125 | 0 | 3,621 | 3,722 |
| The same with 8 attempts, which saturated the generator | 27 | 39 | 5,752 | 4,427 |

In the third row the gateway granted about 130,000 claims/s during the burst, instead of 97,000, and about 240,000 with the long timeout. So 85% of the capacity is shown only in the simulator.

## What remains

- With a timeout of 1 s, a dropped SYN is repeated just before the timeout of the requests behind it, and nothing tells the gateway so. The gaps come in waves at that interval.
- Each connection gets an equal share of the reads, so the confirmations on 8 of 2,008 connections fail, as they did before.
- A dropped SYN is a timeout for its client, so `handshake_backlog` still has timeouts: 31,000 instead of 59,000.
- A TLS connection takes about 430 µs, 39% of it on the event loop, so more handshake threads would gain nothing. Gateways that share a port use more cores, and `plan --connection-percent` adds them. [A later change](one-connection-per-fan.md#more-than-two-cores) moved more of it to the threads.

## The inferred timeout does not close connections

At first a client without a stated timeout got the one that the gateway infers from departures. In `test_random_faults_during_snapshots`, a flood then stopped getting grants for good. Each of its rounds kills the previous flood
with requests in flight, which by the code lowers the inferred timeout for about a minute, so that the next flood's full socket counts as late. We did not see the close itself. One job's crash must not disconnect the next job,
so only a stated timeout counts now. Clients with a short timeout that they do not state lose this protection at a saturated gateway.
