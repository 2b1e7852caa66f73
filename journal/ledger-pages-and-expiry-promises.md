# What ledger pages and hold timers promise, against 0.3.0

## Problem

The documents of 0.5.0 promise less than those of 0.3.0 in two places, and no entry showed that they have to. This one compares the texts and the code. Nothing in it
was measured. Everything is built except the index for filtered pages.

## Pages of the ledger

Both releases return every row once, in seat order, to a client that follows `next_after` until null. These differences remain:

| 0.3.0 | 0.5.0 | Can it be restored? |
|-|-|-|
| Only a page of `status=unsold` can be empty before the end | So can one of `gaps=true` or of any `status`, after 500 ms | Yes, with an index |
| A page before the last has `limit` rows, and one of `unsold` covers `limit` numbers | A page ends after 500 ms with what it has | Only by failing those requests |

**Short pages are necessary.** A reply is due within 2 s, a page can have 100,000 keys of 255 bytes, and nothing bounds the speed of the link to the shard or the number of concurrent
pages. At 100 Mbit/s, the keys alone take 2.04 s. The gateway can then answer late, refuse, or answer with fewer rows. The first breaks the 2 s. The second, which 0.3.0 chose by timing out,
gives every retry the same error, so the ledger cannot be listed with that `limit`. Only the third completes, and a client that follows `next_after` cannot be harmed by it.

**Empty filtered pages are not necessary.** They come from the scan: `Ledger::encode_page` visits each index, and a sale can have 2 billion, so a stretch without a match can outlast the
reply's deadline. Scanning on until the first match was [the bug](bug-filtered-export-stalls-shard.md) of 0.3.0. The plan:

1. Keep, for each 4,096 indexes of a ledger, a count per listed class: not acknowledged, voided, and each hold status. Nine counts of 16 bits are 0.0044 bytes per key. They derive from the state, so
   no format changes. A status change costs one decrement and one increment. Do the same for the offers.
2. Let `skip_unlisted_indexes` skip each block whose counts for the filter are zero. The largest sale has 488,282 blocks, which is a few milliseconds of scanning, and four requests at today's scan limit.
3. Let `PageCollector` end a late page only once it has a row, or has reached the last seat. A page without a row at the deadline then gets `unavailable`, which a retry can cure, because the time
   to the first row no longer grows with the sale.

**Built so far.** A page without a row continues for 1.27 s instead of 475 ms, and a step of the scan covers 32 hold statuses instead of one (`LateFilteredPageContinuesToItsFirstRow`). It then still ends empty, because
without the index a retry would fail in the same way. The plan also misses a case: offers are listed by seat and their statuses stored by position, so they need counts per range of seats, and a search for the seat at each change of a status.

## Time that does not count against a hold

Each condition of 0.3.0 is still listed, and two are wider: the gateway must be ready, and the shard must commit. Two differences are weaker.

**An offer can expire although nobody could receive its event.** 0.3.0 said that time does not count until an event has covered the offer. 0.5.0 says until a gateway has sent one, and a gateway
counts as having done so when it has the directory version. [While a restarted root checks its log](bug-offers-expire-while-root-checks.md), gateways have that version but accept no subscriber.
The check existed in 0.3.0, so the text has become weaker to match a bug. It is restored:

1. The root's answer to a barrier says whether its log is verified.
2. `ServiceProber` records a probe only from a verified answer. Lookups and confirmations go on using either kind.

The service clock then stops during the check, for holds too, which is right because nobody can pause the sale. The cost is that no hold expires from a restart of the root until every shard has a leader.
A late expiry loses nothing. The test is `test_holds_expire_only_while_clients_can_subscribe`.

**An interruption above 250 ms can count.** 0.3.0 let only those of up to 250 ms count. In 0.5.0, *degraded* time counts once a sale has used its allowance of `hold_seconds`. It has two causes:

| Cause | Can it be restored? |
|-|-|
| A flood of confirmations or lookups | No. [The proof](bug-holds-expire-during-overload.md): a client can continue the flood without end, so "no such time counts" and "every hold expires" contradict each other. 0.3.0 counted all of it |
| A commit that takes 250 ms more than usual, but under 1.9 s | Yes, where the disk or the network is the cause |

That proof does not cover the second row, since no client can make a disk stall. The two share the allowance only because a flood also delays commits. Now `CommitProber` reports a slow commit as an outage, which never counts,
unless the confirmation lane exceeded its window or a gateway throttled during that commit. Expiry still progresses on a disk that is always slow, because the limit is relative to the least recent latency, and on one that stalls repeatedly, because the
time between two stalls counts. A flood of claims must not defer expiry through this path; the flow control bounds the log's queue, and the simulator's `claim_flood` checks it. The tests are `short_disk_stalls`, whose stalls now last twice `hold_seconds`, and `CommitProberTest`.

A stall during an overload stays degraded time. The leader cannot tell it from a commit that the flood has delayed, so the first row's proof covers it.
