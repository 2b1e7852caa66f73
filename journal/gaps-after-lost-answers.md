# Gaps after lost answers

## Problem

After a healed 3 s cut of one gateway, `count` included seats whose clients had got 503, although nothing had crashed. A seat became a gap only if its gateway returned the id of each
delivery to the leader that had sent it. An answer that was lost in a cut or with a combiner took its id along, and a new leader did not know its predecessor's deliveries.
A simulation of such faults left a seat unconfirmed in 120 of 300 `mixed` seeds; the seeds with holds do not run it.

## Options

| Option | Why not |
|-|-|
| The gateway reports the key alone | Unsafe. Its claim may never have arrived, while a retry through another gateway has added the key and written the seat |
| A parent resends unechoed answers after a reconnection | Covers a cut, but not the loss of a combiner or leader |
| Every gateway certifies that it has reported all its writes | Needs the membership of all gateway processes, and one crash makes every seat of that period undecidable |
| Only the leader keeps the attempts, and logs those that time out | Misses the usual failover, in which the leader fails with answers in flight |
| Store the attempt in the key's record | 4 bytes per key for good, for a value that is needed for 20 ms |
| Log each attempt, and keep it until its seat is acknowledged | Chosen |

## Design

A gateway gives each claim a 32-bit id, counted from a random start. Three rules make a gap safe under any leader:

1. A shard sends an unacknowledged seat only to an attempt that it has committed. A new key's claim is logged anyway, and so is a retry in an open sale. Other retries of such a seat now take a commit instead of a ReadIndex.
2. A gateway reports an attempt only after it has completed the claim without writing a seat. It repeats the report until the gap is committed or impossible.
3. Before a read counts unconfirmed seats, the shard commits the counted length. No seat below it becomes a gap by these rules, so `count` never falls.

The leader's own record of deliveries stays. It makes gaps of the seats that were never sent to a failed gateway, which reports nothing.

The first version failed 2 of 5,600 seeds: the report overtook a copy of its claim that the cut had delayed, and the copy opened the attempt again. A leader now refuses the
copies of the attempts that were reported to it in the last 2 to 4 s. A copy that arrives later, or at the next leader, still leaves its seat unconfirmed unless that leader sees its answer fail.

The keys of earlier disk formats have no attempts, and keep the former rule. So does a key with more than eight open retries, which bounds the memory of a client that never reads.
Two attempts of one key share an id with a probability of 2^-32. A seat would then be a gap until its receipt arrives.

**Cost.** A claim has 4 more bytes on the wire and in the log, and 8 in memory until its receipt. Removing the acknowledged attempts takes 0.8% of `protocol_cpu_benchmark`'s samples with one sale and with 1,000;
adding them was not separated from the noise. Each failed claim and each client that has left adds one operation to the log.

**Result.** 4,000 `mixed` seeds and 3,600 of all modes pass. On real processes, a 3 s cut of a gateway leaves `count` equal to the seats that clients have received.

## Reports during an overload

At first a gateway sent all its reports at once, and the leader refused each until its gap was committed, so every resend logged the key again. That kept the log saturated whose delay had made the claims fail.
A gateway now has 64 reports in flight per shard. The leader answers one when its gap is applied, logs none for a seat that is acknowledged or counted, and does not count a waiting one against its limit of claims.

| `overload_simulation` | Unbounded | Bounded | No reports |
|-|-|-|-|
| `short_timeouts`, seeds 1 and 7: shard leaders elected | 16 and 9 | 3 and 4 | 3 and 4 |
| The same: unavailable reads, of about 175 | 130 and 76 | 14 and 21 | 6 and 13 |
| `root_outage`, one sale: seeds in which claims fail, of 12 | 6 | 0 | 0 |
| The same, the tour | 5 | 4 | 3 |

The tour's failures have another cause. `batch_timeout` ends pending claims 250 ms after a batch's first success, also while their shard is merely busy: in seed 2, 24,450 grants arrived too late, against 1,266 reports.
With 1.9 s in its place, none of the 24 seeds fails, but a failed shard would then make the other shards' seats unconfirmed.

The window has a price: a read that follows a cut can count a seat whose report is still queued. The queue itself, one entry per failed claim, has no limit.

## Two cases that no protocol decides

Release 0.3.0 promised that a seat becomes a gap whenever its client has closed the connection or its request has timed out. Each case below has two executions that give every reachable node the same inputs, and
that need different results by that release's own promises.

**A read precedes the report.** A gateway has a seat, and is then cut off for longer than a read's 2 s. In A it writes the seat; in B the client closes first, or the claim times out. A read through another gateway starts after that, and
ends during the cut. It must count the seat in A, by the lower bound of promise 4, and so counts it in B. No other seat is ever granted. When the report arrives in B, a gap would lower `granted - gaps`, which the same promise forbids.
The only way out is to refuse the read. After a gateway's crash, which looks like a cut that never heals, the sale would then be unreadable for good.

**`close_notify` without a FIN.** An HTTP client sends a claim and `close_notify`, and leaves its socket open until it gets the gateway's `close_notify`. In A it has closed the session and discards what arrives, as a two-step shutdown of TLS does.
In B it has shut down only its sending direction, and reads its reply. Neither may send another TLS record, their kernels acknowledge the same bytes, and both close the socket after the gateway's `close_notify`. So whatever the gateway sends,
it receives the same in both. The promises require a delivered seat in B, and a gap in A:

| The gateway | Breaks |
|-|-|
| Writes nothing, and reports a gap | B gets no reply |
| Writes the reply, and reports a gap | B has a seat that "reached no client" |
| Writes the reply, and reports it as acknowledged | A has closed the connection, and its seat is in `count` with no margin |
| Writes the reply, and reports nothing | Only the list of unconfirmed cases. This is [what it does](bug-close-notify-acknowledged.md) |
