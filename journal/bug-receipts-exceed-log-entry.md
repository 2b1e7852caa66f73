# Bug: receipts formed a log entry that fitted no frame

**Found by** an independent model-run test of the tree. Clients pipelined claims of 1,000 seats and read the replies 2 s later.

**Symptom.** The shard leader aborted at the assertion on the frame size. It had stored the entry first, so it had the longest log, won an election
and aborted again, also after a restart of every node.

**Cause.** A leader put everything between two flushes into one entry, and logged 21 bytes for each 64 acknowledged seats. The receipts of 205,000 such
claims exceed 64 MiB. The claims that one barrier or edit releases had the same path: 260,000 with keys of 255 bytes suffice.

**Fix.**

- `EntryBuilder` starts another entry at 1 MiB. The root's tick goes into the first urgent one, and a `VoidClaim` stays with its `TimedVoid`.
- A receipt of more than 256 seats is logged as a range, an operation that every release can replay.
- That shrinks the entry but not the time to apply it. A leader therefore refuses receipts while 2^26 seats are unapplied, and the gateway retries them.
  A gateway merges deliveries up to 65,536 seats.
- A command above 64 MiB never left its leader, so neither it nor a later entry of that log is committed. A restart discards them before it answers a recovery query.
- A committed command just below 64 MiB could overflow a catch-up frame behind smaller ones. A frame may now have 66 MiB.

**Rejected.** A queue for the receipts beyond the budget: with slow commits it outlasts the gateway's 2 s, and each retry lengthens it.

**Cost.** Receipts beyond the budget wait for a retry, 50 ms. Receipts of large batches take less space in the log than before. The documented limit of a frame rises from 64 to 66 MiB, with wire format 4.

**Stopped data.** 0.3.0 granted 1,430,000 claims, and its shard leaders then aborted five times. On those directories this release discarded an entry of 154 MB
on two replicas and served within 2 s. A retry of every claim returned the acknowledged seats. Such directories are too large for a fixture, so the tests build the same log.

**Tests.** `SizeLimitsTest.LogsTheReceiptsOfManySeatsInSmallEntries`, `EntryBuilderTest`, `RaftLargeEntry`, `ReceiptQueueTest` and `ReceiptMergerTest`.
The simulation missed the bug because its entries are small. Some seeds now scale the limits down, and it checks every entry against them (`size_entry_not_split.patch`).
