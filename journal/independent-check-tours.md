# An independent check of tours

A model that wrote none of the code checked 9e7a92ae against the documents, with a client and a checker that share no code with the server.

## Promises

| Area | Checked |
|-|-|
| Limits | No claim takes a customer above a limit that applied during it. `customer_limit` needs seats, positions or claims that the customer had, and never answers a stored key. Releases, expiries, voids, partial offers and deletions restore exactly their seats |
| Options | A claim never keeps fewer seats than `min_quantity`, or a position without `waitlist`. `sold_out` is final for a key with its options, and other options get no seat |
| Best available | A key has at most one grant, and each retry repeats it. A list passes only sold-out or closed sales. After the void of a list, the key has no seat in its existing sales |
| Controls | No grant before the opening, during a pause or after the close, of a sale or a tour. An edit applies once it has returned |
| Availability | At rest, every gateway has the same reply and `ETag`, which agree with the reads. A tour's sums equal those of its sales |
| `Request-Timeout-Ms` | An invalid value is refused, and requests that time out break no other promise |
| Seats | Consecutive, unique and ordered; every reply is in the export; a refused claim has none. One holder per seat, no confirmation lost, no waitlist entry passed over |
| Reads and alarms | A count is within its bounds and never decreases. The alarm follows the last grant, and reaches every gateway |

Other work saturated the machine, so no time bound was judged: neither the 2 s of the alarm and of a refusal, nor the shares of a stated timeout, nor the age of the availability.
The runs used no TLS between clients and gateways, and no added network delay.

## Method

Each tour had 6 to 20 small sales of every kind and 15 to 200 customers, who sent up to 8 orders at once, each with up to 4 concurrent attempts.
Every attempt went to a random gateway, through HTTP, RESP or a batch of either; 15% stated a timeout of 1 to 250 ms, and 6% set one of at most 50 ms for closing their connection.
Meanwhile the limits were edited, and sales were created, opened, paused, enlarged, closed and deleted. The clusters had 1 to 3 shards and 3 or 4 gateways, with and without combiners.

The checker bounds what each key counts at each instant from the replies and the exports. At the end of a tour, up to 100 customers each claimed one seat more than their
allowance and then exactly the allowance, which reveals a count that is wrong by one.

| Item, in 7 runs | Count |
|-|-|
| Tours; sales; of those sold out; deleted during the tour | 331; 4,635; 2,801; 341 |
| Requests for keys; keys; reads | 911,473; 273,883; 25,909 |
| Keys with seats or positions; of those beyond the first sale of their list | 76,977; 9,323 |
| `customer_limit` replies; edits of the limits under load; probed allowances | 153,295; 700; 19,765 |
| Expired keys; offered seats; partial offers; declined keys | 7,043; 13,545; 87; 465 |
| Faults, one or two at a time, mostly of leaders and gateways | 476 |
| Of those: stops of a node; of a group or role; of the cluster; one emptied disk | 127; 25; 13; 24 |
| Pauses; partitions and connection resets | 104; 183 |
| Starts of a shard replica from a snapshot | 145 |

Two negative controls show that the main rules can fail. A build from before the limit gave 1,001 reports of an exceeded limit, and clients that reversed their lists on a retry gave 22 keys with two grants.

Fourteen directed scenarios covered 4,000 concurrent claims of one customer, counts of 65,536, unusual tags, replaced scheduled sales, lists whose sales appear or are deleted,
edits and deletions during a partition, pipelining, a restart from snapshots, added shards, filters of 100,000 winners that a close replaces, and shards that lose two or three disks.

## Findings

The histories had no violation. With at most one lost disk per group, no customer exceeded a limit and no key got two grants. The directed scenarios found two bugs:

| Finding | Reproduction | Cause |
|-|-|-|
| The holds of a deleted sale still count just after `DELETE` has returned | With a limit of 1, hold a seat, close and delete its sale, and claim in another. 27 of 120 claims got `customer_limit`, and 6 of 6 while the shards did not hear the root | The reply follows the root's commit, and a shard frees the seats only with its later `DeleteLedger` |
| After a detected majority loss of a shard, a tour whose sales were all deleted keeps running with empty counts | With a limit of 1, sell a seat and delete its sale, empty two disks of the shard, and create a sale. 8 of 8 customers got a second seat. After three empty disks and `init`, so did those of a tour that still had an unused sale | A shard's loss stops a tour only through one of its sales, and the root has no evidence for a deleted one |

Three behaviors follow the documents, but can surprise a shop:

- The void of a list skips a sale that does not exist yet, so a later attempt of the key can get seats there once it is created.
- It also succeeds, with `sale` null, if the key's confirmed seats are in a deleted sale. They still count against the limit.
- A waiting position counts against the limit after its sale has closed, when no offer can come, until it is released or voided or the sale is deleted.

## After the fixes

f7394e82 fixed both bugs. A build with that change had no violation in 4 further histories, with 158 tours, 451,146 requests for keys and 261 faults.
Two new scenarios, in which deletions race closes, last seats and faults, caused no false `data_loss`.

One case remains. If a `DELETE` gets `unavailable` because the shards do not hear the root, its retry gets `unknown_sale` without waiting for them.
The deleted hold then still caused `customer_limit` in 3 of 3 claims during the partition, in which no seat can be granted anyway.

One of those histories first gave two reports of an exceeded limit. Both were errors of the checker, which counted all positions of an entry whose
partial offer no client had seen before it expired. The export shows that both customers were within their limits, and the checker now uses the offer's size.

## Repetition

The whole check ran again on c583dfee, which has the last change of the product. Its histories under faults had no violation, and its directed scenarios only the open finding about a deletion's retry.
