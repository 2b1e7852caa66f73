# Tours: the record, its fence, the availability and the file of sales

A tour's sales share a hash key, shards and a limit per customer. Operators need to control 1,000 of them at once, and a storefront needs their counts
20,000 times a second. The limit itself and best available have their own entries.

## Where a tour is stored

| Option | Why not, or why |
|-|-|
| Only at the root, with a copy of the settings in each sale's record | An edit would send 1,000 records to every node. A gateway would not know a tour without sales, and a shard would not learn when to drop its counts |
| A sale's record with a flag | Names, versions and tombstones come free, but every loop over the sales would have to skip it |
| **A second table in the directory, with the same versions** | A tour arrives no later than its sales, and a control of 1,000 sales takes effect in one update |

A gateway forgets a deleted tour, and the other roles keep its record, so the names are limited to 100,000. No node indexes a tour's sales: a control scans at most 10,000 records.

## The fence

A version for the tour alone is not enough. A delayed copy of a tour's resume would undo a later pause of one sale, and the reverse.
Every accepted request therefore raises both versions, also where it changes nothing. The simulator finds the lack of the first rule in 1 of 150 seeds
(`stale_tour_version_kept`), and a control without any fence in 21 of 122.

That fence let a stream of requests to the sales defeat every retry of a tour's pause. Skipping the sales with a later version would return 200 with some still open. Instead, after a version conflict of the control
the root's leader holds back the requests to that tour's sales until the retry, for at most 500 ms. This changes no replicated rule.

Two seeds with 300 sales ended with `unavailable` for an admin request. Each command had its own log entry, their replication allowed 600 entries a second, and each retry after a conflict joined the end of the backlog.
The queued commands now share an entry, of which one is in flight. The same seeds reach 2,000 and 2,500 commands a second, and a command that times out in the queue is never logged.

A shard that could not hear the root counted a deleted sale's holds after a client had seen the deletion. Making the retry of the deletion wait would not cover a read that gets 404. The shard knows of every deletion in advance, so while
one is prepared in a tour, a refusal there waits for the root's directory and for the deletion's commit.

A deletion needs each shard to prepare each sale first. A sale can sell out without a new version of its tour, so the root could accept a deletion that the gateway had not prepared because it saw an open sale.
The gateway therefore refuses that case itself, after it has confirmed its directory.

| Command, with 2 shards, on a busy machine | 1,000 sales | 10,000 sales |
|-|-|-|
| `tour create`, new or repeated | 0.09 to 0.11 s | 0.65 to 0.69 s |
| `show` | 0.02 s | 0.13 s |
| `pause`, `resume`, `close`, `delete` | 0.04 to 0.06 s | 0.26 to 0.39 s |
| `export`, 10 seats per sale | 2.0 s | 23 s |

## Availability

The live feed's table had only `granted`, which never falls, so copies from several parents merged by their maximum. `returned` and `waiting` also fall.
One stamp per update fails: a value that changes and changes back is missing from one parent's changes, while another parent has delivered the value in between.
Each count now has the root's log index, which makes it 28 bytes instead of 12.

A gateway builds a tour's JSON at the first request after a change, at most every 100 ms, and compresses it with ISA-L, which the log already uses.
1,000 sales take 11.3 KB at level 2, and 11.4 KB at level 3.

Encoding once was not enough. A gateway divides its read size among all ready sockets, so with 400 readers of the availability a pipelined claim connection got 4 KiB per iteration,
and writing their replies made an iteration last about 10 ms. The replies now wait in the queue of `ParseBudget`, and 16 leave per iteration.
These are runs of `bench/availability/run --connections 400 --delay-ms 15` with 20,000 claims/s, on cores that compilers shared, where the gateway got only a third of a core:

| | Availability/s | Granted p50 | Granted p99 |
|-|-|-|-|
| Claims alone | 0 | 6 to 11 ms | 15 to 26 ms |
| Replies at once | 12,200 to 14,300 | 20 to 27 ms | 62 to 420 ms |
| Replies in turn | 9,300 to 11,600 | 14 to 17 ms | 31 to 42 ms |

Four later runs had the cores nearly to themselves. Each follows a run of the claims alone, whose figure is first. Five runs between them shared the cores again, and resemble the last row above.

| Connections | Availability/s | Gateway cores | Granted p50 | Granted p99 |
|-|-|-|-|-|
| 240, three runs | 16,300 to 16,800 | 0.44 to 0.46 | 6.7 to 6.9, then 6.8 to 7.3 ms | 13 to 27, then 14 to 22 ms |
| 340, one run | 21,700 | 0.57 | 6.1, then 6.9 ms | 12, then 21 ms |

The load is a closed loop with a pause of 10 ms, so 240 connections cannot offer 20,000 requests a second. With 400, on three cores of a machine with a load average of 100, three runs of three served 25,400 to 27,000
with 0.39 to 0.42 cores. The granted p50 was 6.3 to 9.9 ms alone and 7.5 to 10.2 beside them, and the p99 14 to 60 and 28 to 50.

A connection without a token closed after 64 KiB of replies, which is six of these. Giving it an anonymous credential would let anyone take the slots of clients with a token.
It stays in the evictable pool instead, and the count restarts once the client has acknowledged every byte.

## The file of sales

libcsv parses quoted line breaks, but it is LGPL and would be a further shared library on every node. No valid cell has a line break, so the header-only fast-cpp-csv-parser is enough.
Each row passes through the API's own parser before the first request.

Of 66 variants of a sample file, as spreadsheets and people write it, one was misread: a last row `Total` became a sale with the sum of all capacities. It is now refused.
28 give the same sales, and the others name their line and cause. An unknown column is refused rather than ignored, because a misspelled `opens_at` would open every sale at once.
