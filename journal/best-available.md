# Best available

## The problem

A fan wants two seats in any of several sections. With one sale per claim, the shop tried the sections itself. After a timeout it could not tell in which
section its key had stopped, so a retry took a second grant or lost the first.

## Options

| Option | Result |
|-|-|
| A transaction over the sales, in the shard's log | Not built. The root assigns seats from counts, so the shard learns only from its block that a key missed the last seat. The key would need a second commit for each sale anyway |
| Claim in every sale at once, and release the surplus | Not built. It takes seats from other fans for a round trip, counts against the limit, and cannot work without holds |
| The gateway walks the list, and advances only on `sold_out` or `closed` | Chosen. Both are final for a key with its options, so all attempts stop at the same sale, and no node stores the list |

Within the gateway, a step could be a `Task` or an ordinary claim. A task has its own slot in the lane, and misses the sets of a batch, the filtering of
queued claims, tracing, and the drop of claims whose client has left. Each step is therefore an ordinary claim with the client's token, and `BestAvailable`
intercepts the results. A plain claim pays one test of an empty table per answer.

A list is the text `TOUR/SALE,SALE,...` in the sale's field. It is no valid name, so it leaves the claim path where unknown names do, and needs no
column in a batch and no queue of its own in the libraries.

## Cases that the rule alone does not cover

| Case | Decision |
|-|-|
| A sale of the list is deleted. It may have had seats for this key, or the key may have passed it | The gateway looks the key up in the later sales. It then repeats the claim there, since a lookup has another reply and acknowledges no seat |
| A later sale is outside the tour, or its `max_quantity` is too low | Checking each sale when it is reached would hide the error until the on-sale. Checking all at the start can hide a grant, if a listed name is created outside the tour between two attempts. The gateway checks at the start, and searches as after a deletion before it refuses |
| A client voids a list whose key is confirmed in the second sale | Voids in all sales would make the first answer `voided` to the winner's retries. Voiding backwards takes up to 32 commits in a row. The gateway looks the key up in all sales first, and then voids in all |
| A pipelined release follows its claim | The connection's key lock included the sale, which a list does not name. A key that starts with `{` now has one lock |

## Cost

The gateway's CPU time per claim in µs, for single RESP claims at 200,000/s through one gateway to 100 sales, with lists of five. Three alternating runs of `bench`, on
4 cores of a machine with a load average of 60 to 130, so differences below 0.2 are noise.

| Claims | Sold out | Granted |
|-|-|-|
| Outside a tour, before this work | 0.5 to 0.6 | 0.6 to 0.8 |
| Outside a tour, after it | 0.5 to 0.8 | 0.6 to 0.8 |
| In a tour, one sale | 0.6 | 0.7 |
| A list, first version | 1.6 to 1.7 | 1.9 to 2.1 |
| A list, resolved once per step, with reused state | 1.5 | 1.5 to 1.9 |

The second version removed a second lookup of each name, which the sold-out column shows, and three allocations per claim, which were 17% of the granted profile.
What remains is spread over splitting, validating and hashing the names, and five probes of a filter. A cache of resolved lists would remove the first three;
it was not tried.

## Sold-out sales without a filter

On 56 machines, `tour-best-available` with a paused shard leader passed the checker, but its granted p50 was 1.5 s. Until a gateway had a sale's filter, each
sold-out sale of a list cost a round trip and a claim at the shard, so a list of five could multiply the shards' load by five.

By estimate, the filters come too late for most sales. A gateway earns 64 bytes of a filter per lookup in it, and that of 2,000 seats has 3.6 KB, so 800 gateways need
tens of millions of steps to fetch all 1,000.

| Option | Result |
|-|-|
| Push the small filters | Not built. 1,000 filters for 800 gateways are 2.9 GB within the 2 s of the sell-out, and a claim still needs the shard while one sale of its list is open |
| A separate request about all sold-out sales | Not built. It takes two round trips, and two requests in the shard's window |
| The shard walks the list | Not built. Every answer, receipt and failed attempt would have to name the sale at which it stopped |
| **The claim names the sales that it skips** | Chosen. The shard looks the key up in each, which is an exact filter, and then handles an ordinary claim. It adds one byte to every other claim |

A step goes to the first sale that may have seats, or to the last sold-out one. The lookups need no ReadIndex, for the filter's reason: the shard has logged every block up to the last seat, so no leader can add a winner.
If a skipped sale stores the key or a void, is deleted, or lacks its last block, the shard answers `kSkipConflict`, and the gateway walks the list one sale at a time as before.

| Way to a second grant, or a lost one | Rule |
|-|-|
| The filter of the step's own sale arrives while the claim is queued | It does not answer a claim with skipped sales |
| The step's own sale is deleted before the lookups | The walk restarts at the first skipped sale |
| One copy of a claim has a conflict, and another got seats | The node that resent the claim turns the conflict into `unavailable` |

A skipped sale earns no bytes of its filter. Otherwise a list of five would cause about 0.7 filter requests per claim, by estimate, each dearer than its lookups. Once all of a list's sales are sold out, the gateway
fetches their filters from the last to the first.

`SoldOutSalesWithoutFiltersShareOneClaim` has two lists of three sales, which cost the shard two claims instead of six. With 12 gateways and 45,000 attempts/s on three shared cores, the granted p50 was 37 and 50 ms
before, and 30 and 23 after, in alternating runs that all passed the checker. That machine's load average was 80, so the runs show no more than the direction.

**A key with a position and `waitlist` false gets `sold_out`, not `key_reused`.** The filter of the first grants cannot contain the positions, which are granted after it is built, so some gateways must answer `sold_out`.
If the shard answered otherwise, one attempt of a list would get seats in a later sale, and its retry `key_reused`.

## The checker

A key's customer, options and list are functions of its id, so a history's records kept their 32 bytes, and a ledger row alone tells which rules apply.
The limit is checked with the clients' times only: a key counts from its first reply until its release was sent, or until the earliest time of its expiry.
The export's `granted_at` and `returned_at` would be tighter, but come from the clocks of two Raft groups.

The first runs with lists found a wrong answer outside this design. An HTTP batch shares equal outcomes, and compared two offers without their seats. Offers to the
same position of two sales, made in the same cuts, then had one list of seats. The comparison now includes the seats.

The simulator's checker knows one sale per claim, so lists have a trial of their own at the end of a tour's run, under new faults. Of the first 150 seeds, 9 detect an advance on a timeout, 3 one on `not_open`,
and 2 new seats after a deleted sale. 20 of 108 detect a shard that omits the lookups.
