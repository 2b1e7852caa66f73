# The limit per customer, and a claim's options

## Problem

A limit of 4 seats per fan needed a second database. Each workaround within 0.5.0 let 99 of 100 fans exceed it, because a fan's keys went to different shards and sales.
Every attempt after the last seat also took a waitlist position, so the positions ran out and returned seats stayed unsold.

## Decision

The tag of a key selects its shard, so one log has all of a customer's changes. **Applying a claim decides the limit.** The leader's check only keeps hopeless claims out of the log, so it
needs no speculative counts, and a failover cannot lose any.

- A customer has seats and claims, and a reserved count of each. A stored key has a reservation until its block, or until a `SealLedger` says that it gets none.
- A claim that only reservations block waits in one list, which the leader scans after each applied block. A claim that apply refuses joins that list too, so one function gives all refusals in their order.
- The counts are in one array per tour, indexed like keys. Each ledger of the tour has 10 bytes per key, which name its customer. A release or expiry finds them by a galloping search.
- Options are stored as runs, and logged only where they change, so claims with the default options add nothing to the log or the ledger.
- Whether a key is declined follows from its options and its block, and needs no state.
- A claim without `waitlist` is postponed once the shard's own keys cover the remaining seats. Only another shard's keys can make it use up a position.

| Alternative | Why not |
|-|-|
| The leader decides, with counts of what it has proposed | A second, speculative copy of every rule that returns seats, and a bug in it would exceed the limit |
| The customer's index in each key record | It changes the record of every sale, and a return knows only a ledger index, whose record takes a scan of up to 64 KiB |
| The customer's index for each seat | No search, but 4,000 bytes for a claim of 1,000 seats |
| One hash, with the shard's bits from the tag | The key index, the checksums and the void list would each need to know the tour |
| Refusing at once when a reservation blocks | A fan who asks for the last 4 seats of one section, and gets 1, would be refused in the next |
| Answering a blocked claim with a version conflict, so that the gateway resends it | The gateway then forgets that an earlier copy exists, and reports a `customer_limit` that this copy can contradict. The log has a tour claim's `opening_count` instead |
| A hash of 128 bits | A second SipHash per claim, against a false refusal with a probability of 3 in a million among 10 million customers of one shard |

None of these was built.

## Measurements

`protocol_cpu_benchmark --shards 1 --duration-ms 1500`, with and without `--customers`: the shard leader's CPU time per claim in ns, in three alternating runs.
**The machine had a load of over 100 on 32 cores,** so equal runs differ by up to 60%. The benchmark has no sockets, TLS or disks, and takes the page faults that a server leaves to another thread.

| Load | Before this change | No tour | Each key a new customer | 200,000 customers | Ceiling lost, by the medians |
|-|-|-|-|-|-|
| 1,000 sales, holds, 1 to 4 seats | 1,713, 2,401, 2,757 | 1,479, 2,135, 2,143 | 2,316, 2,593, 2,957 | 1,989, 2,369, 2,396 | 10 to 18% |
| 1,000 sales | 1,015, 1,095, 1,326 | 766, 1,080, 1,190 | 1,311, 1,599, 1,760 | 1,408, 1,549, 1,726 | 30 to 32% |
| One sale | 275, 279, 374 | 260, 290, 307 | 527, 596, 632 | 538, 633, 675 | 51 to 54% |

Three further pairs with new customers, at half that load, lost 39% (1,800 and 2,942 ns), 24% and 44%, so the first row is within the aim by no safe margin.
A sale outside a tour shows no cost. The aim of at most 40% is **missed for one sale without holds** in this benchmark, and is not measured with real processes.
In a profile of that case, zeroing new pages is the leader's largest item: a new customer nearly doubles a key's memory. Its own check is the third largest.
Checking only the customers that apply has recently refused would remove that part.

## Tests

`--mode tour` has found no wrong answer in about 7,000 seeds. Two of them showed that an edit of a tour could starve for 2 s, because each request to one of its sales raised the version
that the edit had to name. An edit now conflicts only with later edits. `tests/mutations/limit_*` and `options_*` have the rules.
Seed 93 failed twice, with an admin request that was resent or refused in a healthy cluster. Its 300 sales offered more admin requests than the 500 a second that its root could
replicate in batches of 400 bytes. Tours of many sales now keep the production batch size, and that seed's backlog ends 0.3 s after its faults.
No test detects the removal of `SaleTable::suspect_tour`, because the root's stop of the tour has always preceded the next grant.

## Bugs that the independent check found

| Bug | Fix | Test |
|-|-|-|
| A sale's deletion replied after the root's commit, so its holds still counted in 10 of 60 next claims | It waits until every shard has logged it, as an edit of the tour does | `DeletionRepliesOnceEveryShardHasFreedItsHolds` |
| A shard that had lost only the commits of deleted sales gave every customer a second allowance | The root counts a tour's deletions, and a shard its `MarkDeletion`s. A shard with fewer stops the tour. Stopping every tour after a majority loss would have missed old copies | `DeletedSaleLossTest` |

## Open

- A tour's pause or close can still lose to a stream of admin requests to its sales, and then gets `unavailable`.
- Deleting a sale scans its keys up to the last unconfirmed one, in one step of the event loop.
- A customer at the limit costs the shard a hash and two lookups per claim. No gateway remembers the refusal.
