# `count` exceeded the acknowledged count in slow and finished sales (partly impossible)

**Found by** an independent model-run comparison of the documents with the requirements.

**Symptom.** After a gateway failed or paused with replies in flight, a read counted their seats at once, although a later seat, a retry or the
gateway's own report would have made its count exact within the request's deadline.

**Causes.**

- A read waited for at most 500 ms, only in an open sale, and only if the last 500 ms had brought enough seats.
- Every settlement, also the alarm's, kept its unconfirmed seats from ever becoming gaps. A gateway that resumed after 600 ms and reported that its clients
  had left was ignored, and every later read was too high.

**Fix.** A read whose count exceeds the receipts waits until 650 ms before its deadline, which is 1.25 s, if the last 1.25 s have brought as many seats as it lacks. Those are
either the unconfirmed seats themselves, in any state of the sale, or show that the sale is fast enough. It leaves the queue of
settlements meanwhile, so it delays no other. The root settles the sale again every 100 ms, which finds late gaps and keeps the shards' receipt counts coming. Only a *final*
settlement, 250 ms before such an answer, prevents gaps. Combiners now pass a read's deadline on, so a failover does not restart the wait.

Some reads are *urgent*, and keep the former rule: those of pages and of admin replies, and those on a connection that has a subscription or has pipelined a
key request behind a read.

**A failed attempt.** At first every read waited, however old its unconfirmed seats were. An independent test showed that one lost reply then slowed a finished sale's reads for good:
a library has 64 reads in flight for all sales, so at 200 reads a second, those of a healthy sale took 30 s. A read therefore misses a receipt that nothing predicted.

**Rejected.**

| Option | Why not |
|-|-|
| Refuse a read that stays inexact | A finished sale would be unreadable for good |
| Wait 1.5 s | A claim that is pipelined behind the read would have under 500 ms left, and be refused. The sale would then never move |
| Wait on every connection | One client that polls and claims on one connection, as with ioredis, would delay each claim by 1.25 s, and the alarm beyond its 2 s |
| A longer delivery timeout | Helps only with recent seats, and a new shard leader waits that long before any read |
| Let a counted seat become a gap | `count` could fall, and a new leader does not know every delivery |

**What is impossible.** In execution A a gateway writes a reply and crashes before it sends the receipt. In B it crashes just before the write. No client sends
anything else. Every surviving node has the same inputs in both, so a read returns the same value, but the bounds require 1 in A and 0 in B. A log entry before the write
only moves the crash between that entry and the write. A pause that outlasts the read equals a crash. Such a read reports its margin as `unconfirmed`.

**Cost.** Reads take up to 1.25 s just after a loss, and for as long as a sale delivers about as many seats in that time as are unconfirmed. Each sale with a waiting
read adds ten settlements a second. Any other read with unconfirmed seats needs a second, final settlement. The settlements' messages have two more fields.

In [six runs of `on-sale-peak` against the parent commit](benchmarks-0.5.0.md#the-wait-for-late-receipts), without faults, the median read p50 rose from 5 to 12 ms, the read p99 from 49 to 68 ms, and the granted p99 from 43 to 63 ms.
The fix's runs had more steal time and the ranges overlap, so a cost is neither shown nor excluded. The on-sale still answers 3.02 million attempts/s, with no node above 12,700 messages/s.

**Tests.** `LateReceiptTest`, `UrgentReadTest` and `tests/cluster/test_late_receipts.py`, whose expected failure is execution B.
