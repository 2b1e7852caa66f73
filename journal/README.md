# Journal

Each entry has a problem, the options with their measurements, and a decision. Entries are not rewritten when the code changes,
so the last column says what holds in version 0.5.0.

Each `bug-*.md` records one bug: the check that found it, its symptom and cause, the fix with its cost, and its test. The README's known issues list those that are open.

## Structure

| Entry | Decision | Still holds |
|-|-|-|
| [combining-trees-and-pyramids](combining-trees-and-pyramids.md) | A tree of stateless combiners below replicated groups | Yes; small clusters have no combiners |
| [keys-stop-at-shards](keys-stop-at-shards.md) | Shards store the keys, and the root sees only lengths | Yes |
| [alternative-designs](alternative-designs.md) | Count-only and single-owner designs are rejected | Yes |
| [routing-and-levels](routing-and-levels.md) | A tree with one level of combiners, not a pyramid | Yes; a measured timeout replaced hedging |
| [reads-and-the-alarm](reads-and-the-alarm.md) | Reads and the alarm wait for receipts | Yes |
| [faster-reads](faster-reads.md) | A read ends by the count of receipts | Yes |
| [winners-filter](winners-filter.md) | Gateways answer sold-out from a filter of the winners | Yes, with a ribbon filter |
| [filter-transfer](filter-transfer.md) | A ribbon filter, fetched once per host | Yes; its pacing now follows the sale's claims |
| [stale-answers](stale-answers.md) | No reply rests on a stale copy of the directory | Yes |
| [delayed-claims](delayed-claims.md) | A delayed copy of a refused claim takes no seat | Yes |
| [live-feed](live-feed.md) | Counts are pushed on the path to a subscriber | Yes |

## Replication and failures

| Entry | Decision | Still holds |
|-|-|-|
| [own-raft](own-raft.md) | Raft is our own | Yes |
| [restart-rule-model](restart-rule-model.md) | A model of the restart rule | Yes |
| [incarnations](incarnations.md) | Incarnations exclude a cloned replica | Yes |
| [root-ticks](root-ticks.md) | Ticks detect a restored root | Yes |
| [verified-logs](verified-logs.md) | A root election need not wait for every shard | Yes |
| [five-replicas](five-replicas.md) | A group has three or five replicas, fixed at `init` | Yes |
| [group-clock](group-clock.md) | A quorum of clocks decides the time | Yes |
| [failover](failover.md) | The phases of a failover | Partly: the fixed timeouts are gone |
| [measured-timeouts](measured-timeouts.md) | Timeouts on leaders follow measured delays | Yes |
| [cuts](cuts.md) | A leader hands over when only a follower hears a child | Yes |
| [slow-leader](slow-leader.md) | A leader with a slow disk hands over | Yes, within one leader policy |
| [leader-balancing](leader-balancing.md) | One policy moves leaders | Yes |
| [gateway-lifecycle](gateway-lifecycle.md) | Gateways drain, and can be added and removed | Yes |

## Flow control and batching

| Entry | Decision | Still holds |
|-|-|-|
| [overload](overload.md) | The first answers to CPU starvation | No: see flow-control.md |
| [overload-reproduction](overload-reproduction.md) | The simulator charges CPU time, to reproduce a lasting overload | Yes |
| [flow-control](flow-control.md) | Leaders set the rate, and gateways refuse | From "One controller" on; the earlier sections describe 0.2.0 |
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
| [one-connection-per-fan](one-connection-per-fan.md) | Handshakes do not delay claims | Yes |
| [unauthenticated-connections](unauthenticated-connections.md) | Limits for clients without a token | Yes |
| [conditional-requests](conditional-requests.md) | Preconditions without entity tags | Yes |
| [repeated-checkouts](repeated-checkouts.md) | A checkout looks its key up before it takes a payment | Yes |

## Sales and holds

| Entry | Decision | Still holds |
|-|-|-|
| [editing-sales](editing-sales.md) | `PATCH` edits a sale | Yes; inventory.md allows more edits |
| [holds](holds.md) | Returned seats go to a waitlist | Yes, with deferred expiry and partial offers |
| [deferred-expiry](deferred-expiry.md) | Expiry counts only the time in which a customer could act | Yes |
| [inventory](inventory.md) | Added seats, partial offers, `first_seat` and a client's void | Yes |
| [voids-after-a-return](voids-after-a-return.md) | A void after a return counts twice | Yes |

## Storage and memory

| Entry | Decision | Still holds |
|-|-|-|
| [log-storage](log-storage.md) | Prewritten log segments | Yes |
| [catch-up](catch-up.md) | A follower that the quorum does not need catches up at 1.5 times the log's rate | Yes |
| [late-seats](late-seats.md) | A new leader skips slow start, and tracks redelivered seats in index order | Yes; a sustained overload of one shard still wastes work |
| [shared-disk](shared-disk.md) | One follower trails, to save syncs | Yes, on every host |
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
| [runtime-cpu](runtime-cpu.md) | CPU time outside the protocol | Partly: see plumbing.md |
| [frame-cost](frame-cost.md) | The cost of a frame and of a wakeup | Partly: see plumbing.md |
| [plumbing](plumbing.md) | Which hand-written plumbing stays | Yes |
| [packed-frames](packed-frames.md) | UUID keys are packed in frames | Yes |
| [shard-cpu](shard-cpu.md) | A shard handles claims in runs | Yes |
| [many-sales](many-sales.md) | CPU time with many sales | Yes |
| [cpu-per-claim](cpu-per-claim.md) | The roofline of a compact cluster | Yes |

## Operation

| Entry | Decision | Still holds |
|-|-|-|
| [planner](planner.md) | `plan` derives the shape | For a tree with combiners; sizing.md covers the others |
| [sizing](sizing.md) | A compact cluster has no combiners and few nodes; `plan` estimates its capacity | Yes |
| [operator-commands](operator-commands.md) | No group is created twice | Yes |
| [status-polling](status-polling.md) | Polling a large cluster | Yes |
| [live-page](live-page.md) | Holds and alarms on the live page | Yes |
| [claim-traces](claim-traces.md) | Traces carry durations, not timestamps | Yes |
| [certificate-checks](certificate-checks.md) | A node checks a certificate by a handshake with itself | Yes |
| [stale-secrets](stale-secrets.md) | `status` compares digests of the loaded secrets | Yes |
| [erasing-tls-secrets](erasing-tls-secrets.md) | OpenSSL's memory is erased when it is freed | Yes |

## Tests and measurements

| Entry | Decision | Still holds |
|-|-|-|
| [simulation](simulation.md) | A deterministic simulation of the whole cluster | Yes |
| [fault-tests](fault-tests.md) | Fault tests with an independent checker | Yes |
| [fuzzing](fuzzing.md) | A fuzzer for each source of outside bytes | Yes |
| [load-generator](load-generator.md) | An open-loop generator and its checker | Yes |
| [valkey-comparison](valkey-comparison.md) | Valkey is compared at equal durability | The method; cpu-per-claim.md has later figures |
| [separate-machines](separate-machines.md) | Every run on separate machines | A record |
| [baseline](baseline.md) | The first version's figures | A record |
| [measurements-before-0.2.0](measurements-before-0.2.0.md) | The figures of 0.1.0 | A record |
| [benchmarks-0.2.0](benchmarks-0.2.0.md) | The runs of 0.2.0 | A record |
| [benchmarks-0.3.0](benchmarks-0.3.0.md) | The runs of 0.3.0 | A record |
| [benchmarks-0.4.0](benchmarks-0.4.0.md) | What the fixes of 0.4.0 cost | A record |
| [unexplained-observations](unexplained-observations.md) | Attempts to reproduce three delays that were seen once | A record |
| [benchmarks-0.5.0](benchmarks-0.5.0.md) | What the fixes of 0.5.0 cost | A record |
