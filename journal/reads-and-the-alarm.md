# How reads and the alarm are defined

## Problem

A read must lie between the acknowledged counts at its start and end. The root knows only what it has
granted, which is larger by the replies in flight and by those whose client has left.

| Option | Why not |
|-|-|
| Return the root's count | Exceeds the acknowledged count at the read's end whenever a reply is in flight |
| Return the number of receipts | Falls below the acknowledged count at the start whenever a receipt is in flight |
| Ask all gateways | 800 messages per read, and a dead gateway takes its count with it |
| Fix a prefix, then wait for its receipts | Chosen; [faster-reads.md](faster-reads.md) shortens the wait |

## What cannot be known

A gateway that dies may or may not have written its last replies. Either choice for those seats breaks one
bound, so the read counts them and reports them as `unconfirmed`: the reply states its own margin. It first
[waits for receipts](bug-count-exceeds-acknowledged.md) that would make the count exact.

## Keeping `count` monotonic

A counted seat must never become a gap. A leader therefore declares a gap only for a seat whose block or revival
was logged in its own term and that no read has passed. Three cases shaped the implementation:

- **Receipts are resent,** so a count of outstanding deliveries would be decremented twice. Each delivery has
  an id instead. The original's id is implicit, so the normal case stores nothing per seat.
- **A proposed gap blocks the read until it is applied.** Otherwise one read counts the seat as unconfirmed
  and the next subtracts it.
- **A gap revived during a read still counts as a gap in that read.** Waiting for it too would let a steady
  stream of retries delay the read without limit. It was a gap at some time within the read, which is enough.

## The alarm

The alarm is a committed sale state, not a message, so it survives failovers and reaches a gateway that
starts later. The root runs one settlement between the seal and the alarm, so that winners hear first.

## Pause

Refusing cuts while paused would strand the keys that shards had already logged: their clients would time
out, and `resume` would turn them into gaps. Instead shards stop logging, the root keeps serving, and the
settlement of a paused sale waits until every logged key has its block. `pause` returns after that settlement.
