# Journal

Each entry has a problem, the options with their measurements, and a decision. Entries are not rewritten when the code changes,
so the last column says what holds now.

Each `bug-*.md` records one bug: the check that found it, its symptom and cause, the fix with its cost, and its test. The README's known issues list those that are open.

## Structure

| Entry | Decision | Still holds |
|-|-|-|
| [combining-trees-and-pyramids](combining-trees-and-pyramids.md) | A tree of stateless combiners below replicated groups | Yes; small clusters have no combiners |
| [keys-stop-at-shards](keys-stop-at-shards.md) | Shards store the keys, and the root sees only lengths | Yes |
| [alternative-designs](alternative-designs.md) | Count-only and single-owner designs are rejected | Yes |
| [routing-and-levels](routing-and-levels.md) | A tree with one level of combiners, not a pyramid | Yes; a measured timeout replaced hedging |
| [reads-and-the-alarm](reads-and-the-alarm.md) | Reads and the alarm wait for receipts | Yes |
| [faster-reads](faster-reads.md) | A read ends by the count of receipts | Yes; barriers replaced its settlements |
| [one-barrier-for-all-reads](one-barrier-for-all-reads.md) | One barrier serves the reads of all sales, and shards report only changes | Yes |
| [gaps-after-lost-answers](gaps-after-lost-answers.md) | Shards log each claim's attempt, and gateways report those that fail | Yes |
| [winners-filter](winners-filter.md) | Gateways answer sold-out from a filter of the winners | Yes, with a ribbon filter |
| [customer-limit](customer-limit.md) | Applying a claim decides its customer's limit, and a block returns what a claim's options exclude | Yes |
| [filter-transfer](filter-transfer.md) | A ribbon filter, fetched once per host | Yes; its pacing now follows the sale's claims |
| [stale-answers](stale-answers.md) | No reply rests on a stale copy of the directory | Yes |
| [delayed-claims](delayed-claims.md) | A delayed copy of a refused claim takes no seat | Yes |
| [live-feed](live-feed.md) | Counts are pushed on the path to a subscriber | Yes |
| [commit-waits](commit-waits.md) | No change of pacing, order or threads shortens a commit measurably | Yes |
| [aligned-batches](aligned-batches.md) | A gateway sends once, just before each batch of its combiner | Yes |
| [zero-filling-under-load](zero-filling-under-load.md) | A fast log keeps its prewritten segments while the disk has time for them | Yes |
| [shard-count](shard-count.md) | The root commits the shard count, and reloads add and retire nodes | Yes |
| [bugs-finished-sales-after-losses](bugs-finished-sales-after-losses.md) | A loss of commits stops finished sales too | Yes |
| [independent-check-format-6](independent-check-format-6.md) | An independent check of format 6 | Its findings are fixed |

## Replication and failures

| Entry | Decision | Still holds |
|-|-|-|
| [own-raft](own-raft.md) | Raft is our own | Yes |
| [restart-rule-model](restart-rule-model.md) | A model of the restart rule | Yes |
| [incarnations](incarnations.md) | Incarnations exclude a cloned replica | Yes |
| [root-ticks](root-ticks.md) | Ticks detect a restored root | Yes |
| [majority-loss](majority-loss.md) | Replicas that know that they have lost their logs stop the sales | Yes |
| [verified-logs](verified-logs.md) | A root election need not wait for every shard | Yes |
| [five-replicas](five-replicas.md) | A group has three or five replicas, fixed at `init` | Yes |
| [group-clock](group-clock.md) | A quorum of clocks decides the time | Yes |
| [failover](failover.md) | The phases of a failover | Partly: the fixed timeouts are gone |
| [measured-timeouts](measured-timeouts.md) | Timeouts on leaders follow measured delays | Yes |
| [cuts](cuts.md) | A leader hands over when only a follower hears a child | Yes |
| [slow-leader](slow-leader.md) | A leader with a slow disk hands over | Yes, within one leader policy |
| [leader-balancing](leader-balancing.md) | One policy moves leaders | Yes |
| [gateway-lifecycle](gateway-lifecycle.md) | Gateways drain, and can be added and removed | Yes |
| [closing-listeners](closing-listeners.md) | A listener closes without a reset or a capability | Yes |
| [alarm-bound](alarm-bound.md) | A slow successor stays for the alarm; the limits of its bound | Yes |
| [regions](regions.md) | The leaders gather in one zone, and timeouts follow the round trip | Yes |
| [failover-phases](failover-phases.md) | Where the time of a silent failover goes | Yes |
| [slow-syncs](slow-syncs.md) | The slowest disks that serve claims | Yes |
| [offline-export](offline-export.md) | An export reads the directories of stopped replicas | Yes |

## Flow control and batching

| Entry | Decision | Still holds |
|-|-|-|
| [overload](overload.md) | The first answers to CPU starvation | No: see flow-control.md |
| [overload-reproduction](overload-reproduction.md) | The simulator charges CPU time, to reproduce a lasting overload | Yes |
| [overload-simulation](overload-simulation.md) | The simulator runs the client protocols on simulated sockets; what a new controller gains and replaces | Yes |
| [saturated-gateway](saturated-gateway.md) | A saturated gateway closes late connections and shortens its accept queue | Yes |
| [flow-control](flow-control.md) | Leaders set the rate, and gateways refuse | From "One controller" on; the earlier sections describe 0.2.0 |
| [admission](admission.md) | Queues follow the clients' timeouts, busy sales are refused first, and retries are scheduled | Yes |
| [overload-recovery](overload-recovery.md) | An outage's backlog keeps its order, and confirmations and quiet sales have priority | Yes |
| [completion-order](completion-order.md) | A client can take its results as they complete | Yes |
| [overload-at-the-sell-out](overload-at-the-sell-out.md) | The filter ends an overload | Yes |
| [starved-gateway](starved-gateway.md) | Late replies from a starved gateway | Partly: the failover timeouts are now measured |
| [rounds](rounds.md) | Rounds instead of intervals | No: see batching.md |
| [batching](batching.md) | One batch clock | Yes, without its terms for CPU wait and round trip |
| [wakeup-pacing](wakeup-pacing.md) | Longer batches, then wakeups on a timer, where cores are contended | Yes |
| [core-placement](core-placement.md) | A crowded host's cores are divided | Partly: the supervisor does it, not the node |

## Clients

| Entry | Decision | Still holds |
|-|-|-|
| [client-protocols](client-protocols.md) | HTTP and RESP share one reply pipeline | Yes |
| [batches](batches.md) | Batch requests, ordered per key | Yes |
| [client-libraries](client-libraries.md) | Libraries merge calls and fail over | Yes |
| [client-batches-across-sales](client-batches-across-sales.md) | The libraries and the generator batch across sales, and retries merge | Yes |
| [one-connection-per-fan](one-connection-per-fan.md) | Handshakes do not delay claims | Yes |
| [unauthenticated-connections](unauthenticated-connections.md) | Limits for clients without a token | Yes |
| [conditional-requests](conditional-requests.md) | Preconditions without entity tags | Yes, except for a tour's availability |
| [repeated-checkouts](repeated-checkouts.md) | A checkout looks its key up before it takes a payment | Yes |

## Sales and holds

| Entry | Decision | Still holds |
|-|-|-|
| [editing-sales](editing-sales.md) | `PATCH` edits a sale | Yes; inventory.md allows more edits |
| [tours](tours.md) | A tour is a record in the directory, and its availability is encoded once per update | Yes |
| [best-available](best-available.md) | The gateway walks a list of sales, and advances only on a final refusal. One claim passes all sold-out sales | Yes |
| [change-feed](change-feed.md) | Each shard journals its changes, and any gateway merges them | Yes |
| [customer-tokens](customer-tokens.md) | Browsers claim with signed tokens, and handshakes use several cores | Yes |
| [holds](holds.md) | Returned seats go to a waitlist | Yes, with deferred expiry and partial offers |
| [ledger-pages-and-expiry-promises](ledger-pages-and-expiry-promises.md) | Which promises of 0.3.0 about pages and expiry can be restored | Yes |
| [deferred-expiry](deferred-expiry.md) | Expiry counts only the time in which a customer could act | Yes |
| [inventory](inventory.md) | Added seats, partial offers, `first_seat` and a client's void | Yes |
| [voids-after-a-return](voids-after-a-return.md) | A void after a return counts twice | Yes |

## Storage and memory

| Entry | Decision | Still holds |
|-|-|-|
| [log-storage](log-storage.md) | Prewritten log segments | Yes |
| [catch-up](catch-up.md) | A follower that the quorum does not need catches up at 1.5 times the log's rate | Yes |
| [late-seats](late-seats.md) | A new leader skips slow start, and tracks redelivered seats in index order | Yes; a sustained overload of one shard still wastes work |
| [shared-disk](shared-disk.md) | One follower trails, to save syncs | Where replicas share a machine |
| [storage-repair](storage-repair.md) | A running replica repairs its files | Yes |
| [erasing-deleted-keys](erasing-deleted-keys.md) | Deletion erases keys from the disk | Yes |
| [format-upgrades](format-upgrades.md) | A directory is upgraded at its first write | Yes |
| [key-index](key-index.md) | The shard's key index | Yes |
| [memory-budget](memory-budget.md) | A replica refuses new keys before it runs out of memory | Yes |
| [memory-of-deleted-sales](memory-of-deleted-sales.md) | The retained log is bounded by its real size | Yes |
| [restart-memory](restart-memory.md) | Small sales take little memory after a restart | Yes |
| [restart-time](restart-time.md) | A restart with 100 million seats | Yes |

## CPU time

| Entry | Decision | Still holds |
|-|-|-|
| [event-loop](event-loop.md) | The event loop and the peer transport | Yes |
| [long-event-loop-steps](long-event-loop-steps.md) | Snapshots share the tombstones, their sets are partitioned, and another thread frees deleted keys | Yes |
| [runtime-cpu](runtime-cpu.md) | CPU time outside the protocol | Partly: see plumbing.md |
| [frame-cost](frame-cost.md) | The cost of a frame and of a wakeup | Partly: see plumbing.md |
| [plumbing](plumbing.md) | Which hand-written plumbing stays | Yes |
| [packed-frames](packed-frames.md) | UUID keys are packed in frames | Yes |
| [shard-cpu](shard-cpu.md) | A shard handles claims in runs | Yes |
| [shard-data-path](shard-data-path.md) | The log entry is a shard's unit of work, for all sales | Yes |
| [writer-thread](writer-thread.md) | A busy replica sends on a second thread, and looks each customer up once | Yes |
| [many-sales](many-sales.md) | CPU time with many sales | Yes; batches replaced its buffer of claims |
| [gateway-cpu](gateway-cpu.md) | Leaders pace filter chunks; a gateway scans its transfers and stages its lookups | Yes |
| [mixed-batches](mixed-batches.md) | Client batches, answers and filter requests cover many sales | Yes |
| [root-cpu](root-cpu.md) | A cut is the shards' reports concatenated, offers are published together, and a change of state omits the rest of its record | Yes |
| [cpu-per-claim](cpu-per-claim.md) | The roofline of a compact cluster | Yes |

## Operation

| Entry | Decision | Still holds |
|-|-|-|
| [planner](planner.md) | `plan` derives the shape | For a tree with combiners; sizing.md covers the others |
| [sizing](sizing.md) | A compact cluster has no combiners and few nodes; `plan` estimates its capacity | Yes |
| [operator-commands](operator-commands.md) | No group is created twice | Yes |
| [status-polling](status-polling.md) | Polling a large cluster | Yes |
| [live-page](live-page.md) | Holds and alarms on the live page | Yes; the alarms now come from the live feed |
| [node-accounts](node-accounts.md) | Each node has its own account under systemd | Yes |
| [claim-traces](claim-traces.md) | Traces carry durations, not timestamps | Yes |
| [certificate-checks](certificate-checks.md) | A node checks a certificate by a handshake with itself | Yes |
| [stale-secrets](stale-secrets.md) | `status` compares digests of the loaded secrets | Yes |
| [erasing-tls-secrets](erasing-tls-secrets.md) | OpenSSL's memory is erased when it is freed | Yes |

## Tests and measurements

| Entry | Decision | Still holds |
|-|-|-|
| [simulation](simulation.md) | A deterministic simulation of the whole cluster | Yes |
| [fault-tests](fault-tests.md) | Fault tests with an independent checker | Yes |
| [independent-check-tours](independent-check-tours.md) | Recorded histories and directed scenarios check the limit and best available | Yes |
| [independent-check-format-7](independent-check-format-7.md) | Recorded histories check the change feed, customer tokens and resizing | Yes |
| [fuzzing](fuzzing.md) | A fuzzer for each source of outside bytes | Yes |
| [load-generator](load-generator.md) | An open-loop generator and its checker | Yes |
| [valkey-comparison](valkey-comparison.md) | Valkey is compared at equal durability | The method; cpu-per-claim.md has later figures |
| [checking-many-sales](checking-many-sales.md) | `check` exports all sales in rounds of pipelines | Yes |
| [separate-machines](separate-machines.md) | Every run on separate machines | A record |
| [where-the-time-goes](where-the-time-goes.md) | The stages, limit and bottlenecks of the on-sale and the tour at full size | A record |
| [baseline](baseline.md) | The first version's figures | A record |
| [measurements-before-0.2.0](measurements-before-0.2.0.md) | The figures of 0.1.0 | A record |
| [benchmarks-0.2.0](benchmarks-0.2.0.md) | The runs of 0.2.0 | A record |
| [benchmarks-0.3.0](benchmarks-0.3.0.md) | The runs of 0.3.0 | A record |
| [benchmarks-0.4.0](benchmarks-0.4.0.md) | What the fixes of 0.4.0 cost | A record |
| [unexplained-observations](unexplained-observations.md) | Attempts to reproduce three delays that were seen once | A record |
| [benchmarks-0.5.0](benchmarks-0.5.0.md) | What the fixes of 0.5.0 cost | A record |

## Bugs

- [Wrong answers while the root is cut off, or checks its log](bugs-root-outages.md)
- [Assumptions about the platform, and monitoring](bugs-platform-and-monitoring.md)
- [The TypeScript library leaked composite signals](bug-abort-signal-leak.md)
- [An acknowledged seat became unconfirmed](bug-acknowledged-seat-reverts.md)
- [Adding many seats to a waitlist blocked the sale's reads](bug-added-seats-block-reads.md)
- [One admin request was applied twice](bug-admin-request-applied-twice.md)
- [A reconnecting subscriber missed the alarm of a deleted sale](bug-alarm-lost-with-deleted-sale.md)
- [Two small deviations from the API reference](bug-api-deviations.md)
- [A shard replica's base memory exceeded the documented 60 MiB](bug-base-memory-exceeds-documented.md)
- [Two leaders that were cut off from each other's group stopped every sale](bug-both-leaders-cut-from-other-group.md)
- [One busy consumer delayed the alarms of other TypeScript subscriptions](bug-busy-consumer-delays-other-alarms.md)
- [A busy gateway did not enforce its buffer limit](bug-busy-gateway-ignores-buffer-limit.md)
- [A failover sent a cancelled claim again](bug-cancelled-call-sent-again.md)
- [Confirmations that a restarted root had logged were forgotten unnoticed](bug-changes-during-root-check-are-forgotten.md)
- [`check` passed a run in which a gateway never raised the alarm](bug-check-misses-absent-alarm.md)
- [`check` did not verify several refusals, or the seats of an offer](bug-check-misses-wrong-refusals.md)
- [`check` rejected the close of a sold-out sale with holds](bug-check-rejects-close-after-sell-out.md)
- [`bench` checked no alarm of a gateway that had any fault](bug-checker-exempts-gateway-for-whole-run.md)
- [Two examples claimed in a busy loop](bug-checkout-busy-loop.md)
- [The Python checkout failed behind nginx for a key with dot segments](bug-checkout-with-dot-segments-behind-nginx.md)
- [Some checks were weaker than their promise](bug-checks-weaker-than-promises.md)
- [A library's pending claims delayed its confirmations](bug-claims-block-confirmations.md)
- [Claims stayed unread after a starvation (partly fixed)](bug-claims-unread-after-starvation.md)
- [Reads of a sale failed after a shard leader's clock had jumped](bug-clock-jump-stalls-reads.md)
- [A close just after the last seat gave contradictory answers](bug-close-before-alarm.md)
- [Seats were acknowledged after close_notify](bug-close-notify-acknowledged.md)
- [A closed standard stream corrupted an export](bug-closed-stream-corrupts-export.md)
- [Closed subscribers kept their memory](bug-closed-subscribers-keep-memory.md)
- [`--safe-to-stop` approved a combiner whose backup was cut off from a shard](bug-combiner-backup-cut-off.md)
- [Concurrent exports exhausted a shard leader's memory](bug-concurrent-exports-exhaust-memory.md)
- [Replicas of one host could load more snapshots together than fit](bug-concurrent-snapshots-exceed-host-memory.md)
- [Concurrent voids failed without a fault](bug-concurrent-voids-collapse.md)
- [A confirmed key accepted any expires_at](bug-confirmation-ignores-expires-at.md)
- [A confirmation of a voided key got no_seat](bug-confirmation-of-voided-key-gets-no-seat.md)
- [Confirmations overloaded the shards' leaders](bug-confirmations-overload-shard-leaders.md)
- [`count` exceeded the acknowledged count in slow and finished sales (partly impossible)](bug-count-exceeds-acknowledged.md)
- [A cut between two machines stalled claims for seconds](bug-cut-between-machines-stalls-claims.md)
- [A shard that no gateway reached stopped the expiries of every shard](bug-cut-off-shard-stops-all-expiries.md)
- [The dashboard missed the alarm of a sale that closed soon afterwards](bug-dashboard-misses-alarm.md)
- [The dashboard missed the alarm of a sale that was deleted soon afterwards](bug-dashboard-misses-deleted-sale.md)
- [The dashboard showed added seats as granted until its first reading](bug-dashboard-unread-added-seats.md)
- [The dashboard showed wrong figures](bug-dashboard-wrong-figures.md)
- [A read that was deferred in a pipeline got `unavailable`](bug-deferred-read-times-out.md)
- [Starting gateways stalled the root after many deletions](bug-deleted-sales-stall-root.md)
- [A deleted sale's voids kept their memory](bug-deleted-voids-keep-memory.md)
- [A deposed shard leader vouched for a restored root](bug-deposed-leader-verifies-restored-root.md)
- [Distant zones and slow disks miss the targets of flow control](bug-distant-zones-miss-targets.md)
- [A DNS outage ended the gateways that share a client port](bug-dns-outage-ends-gateways.md)
- [The documents contradicted each other](bug-documents-contradict-each-other.md)
- [`TallytreeFrequentElections` missed a burst of leader crashes](bug-election-alert-misses-crashes.md)
- [A request for events overtook a pipelined deletion](bug-event-stream-overtakes-delete.md)
- [Expired holds delayed the erasure of deleted keys](bug-expired-holds-delay-erasure.md)
- [An expired resume undid a later pause](bug-expired-resume-undoes-pause.md)
- [An export delayed other sales' claims](bug-export-delays-claims.md)
- [`sale export` never completed at 16 Mbit/s](bug-export-fails-on-slow-link.md)
- [The export of a stopped sale omitted surviving seats](bug-export-omits-surviving-seats.md)
- [The export of a stopped sale showed a former holder as current](bug-export-shows-former-holder.md)
- [`plan --extend` put every combiner on the new host, and omitted restarts](bug-extension-placement-and-restarts.md)
- [A library announced `holds_resumed` for a failed sale](bug-failed-sale-resumes-holds.md)
- [One failed shard blocked a library's voids of the other shards](bug-failed-shard-blocks-voids.md)
- [A failed shard delayed a library's calls for the other shards](bug-failed-shard-delays-library-calls.md)
- [An idle replica whose store had failed stayed ready](bug-failed-store-stays-healthy.md)
- [A disk that failed every sync counted as healthy](bug-failing-disk-counted-as-healthy.md)
- [Failovers at the peak delay claims beyond 2 s (open)](bug-failovers-at-peak-exceed-deadline.md)
- [`TallytreeFrequentElections` fired after one election](bug-false-election-alert.md)
- [The feed's alarm lacked its counts](bug-feed-alarm-without-counts.md)
- [Feeds that connected together delayed the alarm](bug-feeds-block-gateway.md)
- [A filtered export stalled its shard](bug-filtered-export-stalls-shard.md)
- [A group of five elected no leader, although one replica reached a majority](bug-five-replicas-elect-no-leader.md)
- [The harness's flood starved the recording clients](bug-flood-starves-recording-clients.md)
- [A follower without memory for two states cannot catch up (open)](bug-follower-cannot-load-snapshot.md)
- [One cut-off gateway made the libraries leave healthy streams](bug-foreign-probe-ends-healthy-streams.md)
- [A shard forgot its latest confirmations and voids](bug-forgotten-confirmations-and-voids.md)
- [A sale that the root had forgotten stayed open](bug-forgotten-sale-stays-open.md)
- [A replica that kept exiting on a full disk counted as healthy](bug-full-disk-passes-safe-to-stop.md)
- [The full lanes of many shards exceeded a frame](bug-full-lanes-exceed-frame.md)
- [A gateway loaded another host's certificate](bug-gateway-accepts-wrong-host-certificate.md)
- [A gateway with spare CPU time stopped reading](bug-gateway-stops-reading.md)
- [With slow lookups, the Go library kept a name's old address](bug-go-keeps-old-address.md)
- [Go's transport repeated a void without the library's knowledge](bug-go-transport-repeats-void.md)
- [With one clock behind, a stalled root granted seats after closes_at](bug-grants-after-closes-at-with-slow-clock.md)
- [A stalled root granted seats after closes_at](bug-grants-after-closes-at.md)
- [A handover during a root outage stopped a healthy shard](bug-handover-during-root-outage-stops-shard.md)
- [Handovers that were missing, and handovers that helped nobody](bug-handover-policy.md)
- [A group of five kept handing over to a follower that could not be elected](bug-handover-to-follower-without-quorum.md)
- [A rolling restart failed requests behind HAProxy](bug-haproxy-fails-rolling-restart.md)
- [HAProxy held each event for 200 ms](bug-haproxy-holds-events.md)
- [Redis clients behind HAProxy stayed on a gateway that was cut off](bug-haproxy-keeps-resp-on-cut-off-gateway.md)
- [Subscribers behind HAProxy missed the alarm after a host went silent](bug-haproxy-subscriber-misses-alarm.md)
- [A healed link stayed unused for 2.1 s](bug-healed-link-stays-unused.md)
- [The heartbeats of idle subscriptions saturated a gateway](bug-heartbeats-saturate-gateway.md)
- [Heartbeats saturated a TypeScript client](bug-heartbeats-saturate-typescript-client.md)
- [Seven cuts separated the root from a shard, although a path remained](bug-hidden-path-to-the-root.md)
- [The holders of one seat exceeded a frame](bug-holders-of-one-seat-exceed-frame.md)
- [Holds expired while their shard's disks stalled](bug-holds-expire-during-disk-stall.md)
- [Holds expired while an overload refused their confirmations](bug-holds-expire-during-overload.md)
- [Holds expired while load balancers dropped every gateway](bug-holds-expire-while-gateways-are-dropped.md)
- [Holds expired while only unready gateways ran](bug-holds-expire-with-unready-gateways.md)
- [Expired holds filled a disk of the documented size](bug-holds-fill-sized-disk.md)
- [A follower with a hung disk accumulated snapshots](bug-hung-follower-accumulates-snapshots.md)
- [A follower's hung disk filled the leader's memory budget](bug-hung-follower-fills-leader-memory.md)
- [The capacity of input buffers was not counted](bug-input-capacity-not-counted.md)
- [A disk that failed only some syncs counted as healthy](bug-intermittent-errors-pass-disk-probe.md)
- [An interrupted export left its temporary file](bug-interrupted-export-leaves-file.md)
- [An interrupted `secrets` or `plan` command could not be repeated](bug-interrupted-plan-change.md)
- [A `plan` change that was killed before its output lost its steps](bug-interrupted-plan-loses-steps.md)
- [A restart hid an I/O error of the log](bug-io-error-forgotten-at-restart.md)
- [ioredis loses its subscription in a long outage](bug-ioredis-loses-subscription.md)
- [A killed gateway made the others fetch private filters](bug-killed-gateway-prevents-shared-filter.md)
- [Releases of large holds stalled a shard](bug-large-releases-stall-shard.md)
- [Holds that started during an overload got no extra time](bug-later-holds-get-no-degraded-time.md)
- [With few spare file descriptors, the libraries failed claims](bug-libraries-fail-without-descriptors.md)
- [The libraries never tried the second address of a name](bug-libraries-use-only-first-address.md)
- [The libraries on newer Go and in production builds](bug-library-platforms.md)
- [The libraries stayed down after a network outage](bug-library-connection-storm.md)
- [A library returned a refusal while another copy was pending](bug-library-refusal-outlived-by-copy.md)
- [tallytree-load reported valid seats, and missed wrong answers](bug-load-checker-gaps.md)
- [A TypeScript stream with long heartbeats had no short ones to share](bug-long-heartbeats-outlast-short-ones.md)
- [Long voided keys repeated the compaction without end](bug-long-voided-keys-repeat-compaction.md)
- [A lookup denied a seat that the root withheld](bug-lookup-denies-withheld-seat.md)
- [A lookup ignored its preconditions](bug-lookup-ignores-preconditions.md)
- [A burst of lookups exhausted a shard leader's memory](bug-lookups-exhaust-shard-memory.md)
- [Groups of five failed with many shards](bug-many-shards-of-five.md)
- [Many offers expired late, and their events left in bursts](bug-mass-offers-late-and-in-bursts.md)
- [The libraries reported `memory_full` as a refusal without effect](bug-memory-full-reported-as-refusal.md)
- [`memory_full` came and went at the budget](bug-memory-full-toggles.md)
- [After the loss of every disk, the new cluster refused every sale](bug-new-root-inherits-watermark.md)
- [Adding a shard made every gateway unready](bug-new-shard-makes-gateways-unready.md)
- [A rolling restart behind nginx failed claims while subscribers arrived](bug-nginx-excludes-restarted-gateway.md)
- [A rolling restart behind nginx could fail requests](bug-nginx-exclusion-outlasts-drain.md)
- [nginx sent every request to a gateway that was cut off](bug-nginx-prefers-cut-off-gateway.md)
- [nginx returned subscribers to a cut-off gateway](bug-nginx-returns-subscribers-to-cut-off-gateway.md)
- [Subscribers behind nginx got the alarm 18 s late](bug-nginx-subscriber-gets-alarm-late.md)
- [The nodes of a host could write each other's data](bug-nodes-share-an-account.md)
- [An edit enabled holds with a null waitlist_capacity](bug-null-waitlist-capacity.md)
- [An offer started after the close had returned](bug-offer-starts-after-close.md)
- [A stream sent `offered` after `deleted`](bug-offered-follows-deleted.md)
- [Expired offers exhausted a shard's memory](bug-offers-exhaust-memory.md)
- [Offers expire while nobody can subscribe](bug-offers-expire-while-root-checks.md)
- [Offers expired without an `offered` event](bug-offers-expire-without-event.md)
- [`open` and `close` got 503 while one shard had no leader](bug-open-fails-without-one-shard.md)
- [An opening froze a gateway](bug-opening-freezes-gateway.md)
- [An overload outlasts the sell-out (partly fixed)](bug-overload-outlasts-sell-out.md)
- [Bulk clients sustained an overload](bug-overload-sustains-itself.md)
- [Removing the package left its units enabled](bug-package-leaves-units-enabled.md)
- [A partial offer took its time from one wrong clock](bug-partial-offer-takes-wrong-clock.md)
- [`holds_paused` showed a close before the alarm](bug-pause-event-shows-close-before-alarm.md)
- [The libraries delivered a pause and its resumption twice](bug-pause-events-delivered-twice.md)
- [A pause from 0.2.0 ended at the close](bug-pause-of-0.2.0-ends-at-close.md)
- [A waiting read of a paused sale counted seats from after the resume](bug-paused-read-counts-later-seats.md)
- [A paused sale announced that it was open](bug-paused-sale-announces-open.md)
- [The pending offers of many sales exceeded a frame](bug-pending-offers-exceed-frame.md)
- [The pending returns of many sales exceeded a frame](bug-pending-returns-exceed-frame.md)
- [phpredis read every refusal in a batch as true](bug-phpredis-batch-errors.md)
- [After a timeout, phpredis gave each order the previous order's seat](bug-phpredis-timeout-shifts-replies.md)
- [Pipelined metrics requests stopped all grants](bug-pipelined-metrics-requests.md)
- [`status` reached no node after `plaintext_clients` was set](bug-plaintext-change-blocks-status.md)
- [`plan --cores` accepts hosts that many sales overload (open)](bug-plan-accepts-unworkable-shapes.md)
- [`plan --cores` accepted hosts that 1,000 busy sales overload](bug-plan-ignores-many-sales.md)
- [A change of ports blocked the rolling restart](bug-port-change-blocks-rolling-restart.md)
- [Waitlist positions were answered as seats](bug-positions-granted-as-seats.md)
- [The example proxies repeated requests that a gateway had received](bug-proxies-repeat-sent-requests.md)
- [Pyramid routing refused claims without an overload](bug-pyramid-refuses-without-overload.md)
- [The first read after a restart omitted a withheld block](bug-read-omits-withheld-block.md)
- [Receipts formed a log entry that fitted no frame](bug-receipts-exceed-log-entry.md)
- [A reconnecting subscription waited for a paused gateway](bug-reconnection-waits-for-paused-gateway.md)
- [A recovered term could repeat delivery ids](bug-recovered-term-repeats-delivery-ids.md)
- [Redis clients of client_port stayed on a gateway that was cut off](bug-redis-clients-stay-behind-shared-port.md)
- [A refused release took away a later hold](bug-refused-release-applies-later.md)
- [A request took effect after its batch's timeout and a refused retry](bug-release-outlives-batch-timeout.md)
- [Repeated creations kept a pause from succeeding](bug-repeated-put-starves-pause.md)
- [Replaced checks of the simulator allowed more than their cause](bug-replaced-checks-too-weak.md)
- [Three kinds of request waited for a dead shard](bug-requests-wait-for-dead-shard.md)
- [A confirmation took effect and was then refused with `voided`](bug-resent-confirmation-refused-after-void.md)
- [A restarted root created sales on a shard that no gateway reached](bug-restarted-root-uses-unrouted-shard.md)
- [A restored root issued a seat twice through a cut that it had never committed](bug-restored-root-commits-old-cut.md)
- [A restored root reopened a closed sale unnoticed](bug-restored-root-reopens-closed-sale.md)
- [Claims wait far longer than a root outage (open)](bug-retries-outlast-root-outage.md)
- [Behind a TCP load balancer, every retry went to the cut-off gateway](bug-retries-stay-on-cut-off-gateway.md)
- [A returning replica stalled claims](bug-returning-replica-stalls-claims.md)
- [The documented rollback discarded confirmations](bug-rollback-loses-confirmations.md)
- [The root served one of two shards, although it could serve both](bug-root-keeps-one-of-two-shards.md)
- [A root rollback of under 200 ms issued acknowledged numbers again](bug-root-rollback-repeats-numbers.md)
- [A shard that was cut off from the root stopped confirming after 5 s](bug-root-search-stops-confirmations.md)
- [A leader was safe to stop although its followers were cut apart](bug-safe-to-stop-ignores-cut-peers.md)
- [`sale` commands failed while one host was silent](bug-sale-command-silent-host.md)
- [Seats of clients that had closed counted as acknowledged](bug-seats-of-closed-clients.md)
- [Two gateways shared one bit of a follower's report](bug-shared-child-bit.md)
- [A gateway never used a filter that its host had fetched](bug-shared-filter-stays-unused.md)
- [One silent name server failed commands and TypeScript calls](bug-silent-name-server-blocks-clients.md)
- [A silent name server delayed a Go subscriber's alarm](bug-silent-name-server-delays-go-alarm.md)
- [Two checks of the simulator failed correct runs](bug-simulator-reports-correct-runs.md)
- [With slow commits, a shard narrowly misses its targets (open)](bug-slow-commits-miss-flow-targets.md)
- [A slow disk delays the alarm beyond 2 s after a failover of the root](bug-slow-disk-delays-alarm-after-failover.md)
- [A silent name server prevented every reconnection](bug-slow-dns-blocks-reconnection.md)
- [Subscriptions beyond the heartbeat budget stayed on a paused gateway](bug-slow-heartbeats-hide-paused-gateway.md)
- [A leader whose clock was slightly behind delayed the schedule](bug-slow-leader-clock-delays-close.md)
- [A leader stayed behind a slow link, and a lossy host caused elections](bug-slow-network-leader.md)
- [A steady slow reader was disconnected](bug-slow-reader-disconnected.md)
- [Recovery from starvation is slow (see admission.md)](bug-slow-recovery-from-starvation.md)
- [A root failover to a slow disk delays the alarm (open)](bug-slow-root-successor-delays-alarm.md)
- [A slow follower and a cut-off replica exchanged the lead](bug-slow-successor.md)
- [A disk with syncs of 2 to 3 s counted as healthy](bug-slow-syncs-pass-disk-probe.md)
- [Small sold-out sales starved a large sale's filter](bug-small-sales-starve-filter.md)
- [A finished `sale` command ran again](bug-stale-sale-command.md)
- [A follower with a hung disk counted as healthy](bug-stalled-disk-counted-as-healthy.md)
- [A leader with a stalled disk resigned late after a follower's short pause](bug-stalled-leader-after-short-pause.md)
- [A leader with a stalled disk resigned late](bug-stalled-leader-resigns-late.md)
- [The replica with a hung disk was never safe to stop](bug-stalled-replica-never-safe-to-stop.md)
- [CPU starvation exceeds the time bounds (partly fixed)](bug-starvation-exceeds-time-bounds.md)
- [`status` was healthy after the root had lost commits](bug-status-misses-root-loss.md)
- [`status` was healthy while the root was cut off from the shards](bug-status-misses-root-partition.md)
- [A cut-off gateway kept its streams for 4.5 s](bug-stream-outlives-cut.md)
- [Subscriptions stayed on a cut-off host behind its shared port](bug-streams-stay-on-cut-off-host.md)
- [SUBSCRIBE with several channels lost an alarm](bug-subscribe-interleaves-messages.md)
- [Subscriptions stayed on a paused gateway behind a shared port](bug-subscriber-stays-behind-shared-port.md)
- [A client with many TLS subscriptions never recovered from an outage](bug-subscription-reconnection-storm.md)
- [A repeated request reported its own success as a failure](bug-success-reported-as-failure.md)
- [A recovered term could collide with a forgotten one](bug-term-step-collision.md)
- [Three cuts separated the root's leader from a shard's leader](bug-three-cuts-separate-leaders.md)
- [A timed-out claim stayed in `count` after a shard failover](bug-timed-out-claim-stays-unconfirmed.md)
- [TLS messages without data blocked a node and exhausted its memory](bug-tls-control-messages.md)
- [Gateways logged too few traces](bug-traces-precede-answers.md)
- [A trailing slash in `secrets_directory` deleted the hosts' keys](bug-trailing-slash-deletes-host-keys.md)
- [Two clusters could share a client_port](bug-two-clusters-share-client-port.md)
- [Two cuts between four hosts withheld the alarm and refused claims](bug-two-cuts-withhold-alarm.md)
- [Two root failovers stopped every shard while one was down](bug-two-root-failovers-stop-shards.md)
- [The TypeScript library forgot a gateway's address in a DNS outage](bug-typescript-forgets-address.md)
- [A TypeScript subscriber never probed a restarted gateway](bug-typescript-stale-gateway-health.md)
- [An unreachable replica was safe to stop beside a lagging one](bug-unreachable-candidate-hides-lagging-peer.md)
- [A medium error in `identity` ended the replica](bug-unreadable-identity-ends-replica.md)
- [A lost connection counted as a rejected certificate](bug-unverified-tls-ends-retries.md)
- [`up` cut a gateway's drain short](bug-up-cuts-off-draining-gateway.md)
- [An invalid reload ended up and its nodes](bug-up-exits-on-invalid-reload.md)
- [`up` restarted nothing without `logs/`, and died of an early SIGHUP](bug-up-fails-without-logs-or-on-early-reload.md)
- [The upgrade's steps let waitlist entries expire](bug-upgrade-expires-partial-offers.md)
- [The upgrade from 0.2.0 expired holds and offers](bug-upgrade-from-0.2.0-expires-holds.md)
- [After an upgrade, received seats got `no_seat` and became gaps](bug-upgrade-withholds-shown-blocks.md)
- [An offer behind vacated positions stalled the root](bug-vacated-positions-stall-root.md)
- [A snapshot of many voids stalled its shard](bug-void-snapshot-stalls-shard.md)
- [A key with dot segments could not be voided behind nginx](bug-void-with-dot-segments-behind-nginx.md)
- [A voided key of a scheduled sale got no_seat](bug-voided-key-gets-no-seat.md)
- [Voids exhausted a shard's memory](bug-voids-exhaust-memory.md)
- [Waiting requests exhausted a gateway's memory](bug-waiting-requests-exhaust-memory.md)
- [Reads of a sale with a waitlist exceeded the acknowledged count](bug-waitlist-read-exceeds-acknowledged.md)
- [Winners hear after the alarm (narrowed; the rest is impossible)](bug-winners-hear-after-alarm.md)
- [0.0 was not an integer](bug-zero-with-fraction.md)
