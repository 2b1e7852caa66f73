# The root's CPU time with many sales

## Problem

With 1,000 sales, nearly every claim is its own pair of a shard and a sale in a cut, and every confirmation its own change. The root's leader decoded a message for each pair,
looked it up in a hash map, sorted the cut and sent a message per block. At the tour's peak it was 86% busy. The offers of 1,000 sales took 5 s to publish.

`root_cpu_benchmark` runs a real root under 32 scripted shards, each of which reports 100 of 1,000 sales every 3 ms.

## Changes

Nanoseconds per item, as leader / follower; each row includes those above it. They are the least of four to eight runs on a machine whose other cores were compiling, where runs of one binary
differed by up to a factor of two. Differences below 15% mean nothing. The first row already has one message per report and per cut.

| Change | Block | Change | Position | Return and assignment | Seal and alarm | A sale's first offer |
|-|-|-|-|-|-|-|
| Before | 110 / 38 | 67 / 20 | 579 / 105 | 2,265 / 318 | 55,600 / 23,000 | 157,000 / 132,000 |
| A cut is the shards' lists concatenated, changes included | 91 / 47 | 46 / 19 | 567 / 135 | 2,369 / 318 | 53,600 / 23,900 | 147,000 / 128,000 |
| One cache line per ledger, and the record's limits beside the counter | 66 / 33 | 44 / 18 | 572 / 112 | 2,131 / 304 | 46,900 / 23,600 | 154,000 / 133,000 |
| Only the changed streams are relayed; no ordered maps or deques per stream | 65 / 32 | 43 / 18 | 117 / 76 | 601 / 206 | 24,300 / 6,900 | 71,900 / 57,400 |
| Running totals for the snapshot's size and the live feed; one entry for all alarms | 76 / 38 | 48 / 21 | 139 / 90 | 546 / 193 | 27,700 / 3,900 | 17,200 / 7,500 |
| Fields written in place, and the offers below | 79 / 37 | 47 / 20 | 142 / 88 | 655 / 186 | 33,900 / 4,500 | 5,800 / 3,100 |

The last two columns include the idle time of their phase, 0.5 s and formerly 5 s, which is why the scans on a timer dominated them.

**The aim of 20 ns per block is not met.** A change costs the leader 45 ns although it only copies 24 bytes and then does what a follower does in 20. The rest is the copies into the entry, the log and two
followers' frames, and the page faults of their fresh memory. A block adds 28 bytes in the other direction. What remains in apply is cache and TLB misses, on the sale's entry and the ledger's line;
the benchmark overstates those, because three replicas and 32 shards share one core's cache.

| Tried or considered | Outcome |
|-|-|
| Writing blocks, positions and assignments in place | A profile had 20 to 37% of apply on loads that failed store forwarding. They are gone from it, but the gain in time is within the noise |
| Slots and segment numbers instead of sale ids and cumulative lengths | Not built. They would halve the bytes and remove the lookup, but a cumulative length is idempotent, and loss detection compares it |
| Merging a ledger's reports within a cut | Only above 20,000 pending reports of one shard, which bounds the cut after a long check. Otherwise a ledger just gets two blocks |

## Offers

A new offered position is a change of the directory, which reaches every node, and was a whole record.

| Option | 1,000 simultaneous offers | Cost per update: gateway, combiner with 20 children |
|-|-|-|
| 4 records per 20 ms (before) | 5 s | 2,800 ns and 5,600 ns, with a frame for every four |
| Every waiting record per 20 ms | 20 ms, but 50,000 records a second for each of 800 gateways. Not built | 480 ns and 3,200 ns, as for a creation |
| Every waiting sale at once, as 20 bytes each, then a pause of 0.2 ms per sale (chosen) | Published within 20 ms after an idle time, and otherwise 200 ms | 400 ns and 1,000 ns, idle time included |

A node handles at most 5,000 updates a second on average, whatever the number of sales. A child gets the short form only if it has the rest of the record, which `control_version` tells.

**Cost.** Earlier releases promised at most 200 events a second over all sales. That limit was the delay itself: 1,000 events cannot leave sooner than 5 s under it. Only the live feed carries the events of all sales.

## Changes of state

With 10,000 sales, a third of the leader's time went to directory updates. A seal or an alarm copied the whole record for each child, and each receiver rebuilt its index of names. The short form of offers now covers
every change that keeps the settings, in 50 bytes and the shards' lengths.

The table has µs per sale for its seal and alarm, from `root_cpu_benchmark --shards 20 --combiners 40 --sales 10000 --ledgers-per-report 1 --reports 1`. Each row has two runs, which alternated with the row above on a machine
with a load average of 100; a third pair of the last two rows took 66 and 39 at the root. The root's time includes the alarm's barriers with 20 shards.

| Change | The root's leader | A combiner with 20 gateways | A gateway |
|-|-|-|-|
| Before | 61 to 69 | 10.7 to 13.4 | 0.9 to 1.0 |
| Short changes | 38 to 42 | 7.0 to 8.4 | 0.7 to 0.8 |
| Children with the same cursor share one update | 29 to 31 | 5.8 to 6.5 | 0.8 |

| Tried or considered | Outcome |
|-|-|
| Omitting the lengths for a child that has them | Failed in 1 of 4,000 seeds of `loss`. A child that has seen lost commits can have the lengths of another state. For that reason, a root that has detected a loss sends whole records |
| Letting a combiner compare a record with its previous copy | Wrong if a setting has changed and changed back, because a gateway can have the version in between from its other parent. A record instead keeps the version at which it last arrived whole |
| A log of encoded changes, of which a child gets a suffix | Not built. A slow child would get every intermediate version, and the log would need its own trimming |

## At 10 million attempts a second

With 20 shards on separate machines, the leader's profile had no dominant function. Of its process's samples, 21% were its event loop's system calls, about 14% returns and assignments, 12% reads and alarms, 6% cuts, and 6% the directory.
We attribute most of the middle three to cache misses: 1,000 sales and 20 shards have 20,000 pairs, whose state takes over 5 MB in four tables.

The leader now decodes 32 messages of a shard and prefetches their state, applies and relays returns in passes, and compares the shards' streams once per publication of offers instead of at each return.
In the benchmark with 1,000 sales, a return and its assignment went from 401 to 430 ns to 385 to 393, which is within the noise. The benchmark has no reads.

On separate machines, with these changes and the short ones but without the shared updates, the leader was 46 to 52% busy in the tour, where the previous release had 57% on the same machines. It was 67% busy both with 10,000 sales, against 81 to 92 before,
and at 10 million attempts/s on 16 shards, where its commit took 12 ms. Those builds also had changes to the batching and to Raft.

**A block still costs the leader about 90 ns, and a follower 40,** where a prototype with only a counter per sale needed 2 to 4. A pair here also has a cumulative length, a checksum and its retained blocks, which the detection of lost commits needs,
and takes 20 bytes in the log and 28 in the answer. Cuts are 6% of the profile, so a format of slots and segments could gain no more than that and a part of the 4% for copies.
