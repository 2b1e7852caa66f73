# Wrong answers while the root is cut off, or checks its log

## An offer started after the close had returned

[The root had assigned the seat before the close](bug-offer-starts-after-close.md), and a cut delayed the assignment. The shard dated the offer when it logged it.

| Option | Outcome |
|-|-|
| The shard drops assignments that arrive after the close | Other shards have already offered seats to later entries, so an entry would be passed over. A frame that was sent before the close can also arrive after it |
| `close` waits for every shard | It gets 503 throughout the outage although it has taken effect, and the offer starts all the same |
| The offer is made when the root commits it, like a grant (chosen) | No client can tell otherwise: a lookup needs a barrier, which brings the assignment |

An assignment carries the root's time, or that of the close if the sale is closed. A partial offer has the latest time at which the root is known not to have closed the sale.
The earlier objection, that this shortens the customer's time, was wrong: `expires_at` is only the earliest expiry, and the offer runs for `hold_seconds` from its event.
That event can still follow the close.

**Test.** `LateOffer`, and the mutation `hold_offer_dated_by_shard`. A delayed partial offer has no test of its own.

## A restarted root that waits for a shard

The echo of a barrier now says whether the root is checking its log.

| Symptom | Fix | Mutation |
|-|-|-|
| [Holds and offers expired while nobody could subscribe or pause](bug-offers-expire-while-root-checks.md) | Such an echo is no evidence of service | `hold_runs_while_root_checks` |
| [A confirmation or release got `no_seat` for a withheld seat](bug-lookup-denies-withheld-seat.md) | The request of a stored key waits for its block | `withheld_seat_denied` |
| [A confirmation of that time was forgotten unnoticed](bug-changes-during-root-check-are-forgotten.md) | The `Watermark` has a separate count for those changes, which replaces the empty cut | `ignored_change_count` |

The first version of the second fix answered `unavailable` at once. The simulator rejected it in 3 of 1,500 seeds, because a check also lasts up to 500 ms when every shard is up.
One seed in 5,000 then showed the same in the older rule for an unknown key of a sealed sale, which now waits too.

The expected failure `test_sale_whose_holds_run_accepts_a_subscriber` demanded a subscription during the check. An unverified directory may lack a close or an alarm, so it is replaced by a test that no hold runs then.

**Test.** `CheckingRootTest` and `tests/cluster/test_unverified_root.py`.

## A shard that was cut off from the root stopped answering

Its leader [searched for a path](bug-root-search-stops-confirmations.md) by handing over blindly, and a new leader serves only after it has joined the root. So did a slow leader during an outage of the root.

Every shard replica now exchanges a heartbeat with each root replica that could win an election, and its probes say whether it hears one. The leader hands over only along such a path, by the rule with which
the root finds a shard. Two hops suffice, since two replicas with a quorum have a common peer. That replaces the blind search, its exception for running holds, and the handover to a better connected follower.

**Cost.** Two heartbeats a second between each shard replica and each follower of the root.

**Test.** `RestoredShardTest.ConfirmationsOfPausedSalesContinueThroughALongCutFromTheRoot`; the simulator's `hidden_path` and `cyclic_cuts` still find every path. The slow leader's case has no test.

## Two differences from 0.3.0 that must stay

**The first confirmations of a root outage take 350 ms longer.** A reply that precedes the root's commit of its change can be forgotten unnoticed if the shard then loses two disks. When a request arrives, a root that will
commit in 10 ms and one that has just failed look the same to the shard. It either never waits, and gives up that detection, or waits for a timeout in both cases. The requests still succeed.

**`close` and `open` reply without counts while a shard is down.** Only that shard has its gaps, unconfirmed seats and holds, and a guess could make a later `count` smaller. The only other reply is the 503 of 0.3.0, for an
action that has taken effect. Every request that got a reading in 0.3.0 still gets one.

An `open` that changes nothing does raise the sale's version. Otherwise [a delayed earlier request](bug-admin-request-applied-twice.md) could still take effect after it. The sale's state and settings stay as they are.
