# Selling every seat

## Problem

A trial tour could not release seats after the sell-out, lengthen its holds or its waitlist, or continue a presale's numbering. With
`hold_seconds` alone, expired seats stayed unsold for good, and a large entry kept 3 returned seats from everybody.

## Decisions

The options that were not chosen were compared by reasoning, not built.

**`first_seat` is added where the root creates a block.** Adding it at the gateway would need the sale's record for each answer, in every
kind of reply. In the block it reaches grants, offers, returns and rows for free. The cost is that the last number must stay below the positions' base.

**An edit of `hold_seconds` leaves the format of a block alone.** A leader answers before it logs a block, so only the root can fix the value.
A field in the block would change three stored formats and cost every plain sale 4 bytes per block. Instead the sale's record lists the former
values of the blocks that the root still retains, which bounds the list, and a shard logs the value by ledger index when it changes.
An offer is created by the shard's log, and takes the last logged value.

**Returned seats do not go back to general sale.** `sold_out` is final for a key, the winners' filters depend on that, and no seat is granted
after the alarm. Creation therefore asks for `waitlist_capacity`; `null` does not count, because serializers write it for an unset field.

**A partial offer needs one timer per shard,** since seats arrive in the order of the positions. Two things followed:

- Clients wait for an event that covers their last position, but the root passed vacated positions only when it had a seat for a later one.
  It now passes them at once. Old log entries keep the old rule, because a replay that published more would change directory versions and so sale ids.
- A shard can make this offer without the root, so `close` waits for a command that was proposed before the shard learned of it.

Without `hold_seconds` an offer is confirmed at once, so an entry keeps waiting rather than get fewer seats without its consent.

**A client's void works in every sale.** It fails on a seat without `hold_seconds`, which is as final as a confirmed one, but still stops
a claim in flight. The first version also voided a key that was logged but had no block yet. The leader replies before it applies such a void,
so in 39 of 774 races both the claim and the void got the seat; the simulator's checker had been written to allow that. Now such a void
has no effect, and the leader logs it again behind the block.

Clients void far more keys than admins, and every replica searched the tree of voided keys for each new claim. A set of their hashes now comes first.
The table has the CPU time to apply one claim, for 1 million keys of 36 bytes in `ShardState`, in three alternating runs on a saturated 32-core machine.

| Voided keys in the shard | Tree | Hashes first |
|-|-|-|
| 0 | 98, 90, 78 ns | 98, 98, 247 ns |
| 12,500 | 521, 378, 610 ns | 110, 102, 119 ns |
| 100,000 | 1,212, 1,317, 1,345 ns | 116, 105, 191 ns |

## The plain on-sale

`protocol_cpu_benchmark --shards 1` under Cachegrind, in millions of instructions:

| Version | 75,000 claims | 225,000 claims | Difference |
|-|-|-|-|
| Before these changes | 1,545 | 3,441 | 1,896 |
| With them | 1,577 | 3,477 | 1,900 |

A further claim costs 0.2% more. The cause of the 31 million that do not grow with the claims was not investigated.
