# Detecting a restored root

## The problem

A shard replies as soon as the root has committed a block, and copies the block into its own log up to
20 ms later. A new root leader looked for lost commits only by comparing served lengths and directory
versions with the shards. The real-cluster fault tests restored all three root disks from an old copy and
killed every node right after some replies. The shards had the keys but not the blocks, the comparison
passed, and the root cut again in another order: in one run 106 of 400 acknowledged keys got another key's
seat, with no `data_loss`. `test_root_rollback_with_a_crash_right_after_replies` failed in 2 of 6 runs.

The shards' disks were identical to those after a harmless crash just before the cut. Only something logged
*with the keys* can tell the two apart.

## Options

| Option | Detects | Cost |
|-|-|-|
| Log the block before replying | Every rollback | A third quorum write in every claim's latency. Not built |
| Log blocks without the 20 ms deferral | The same as before, with a shorter window | More shard writes. Not built |
| Wait for a fresh root commit before a burst's first key | Also a copy from the last 200 ms of an idle period, but none from within the burst | A third quorum write for every claim at low load. Not built |
| Log the root's log index with keys | Less than it seems: elections after the restoration raise the index before the comparison | Not built |
| Log a tick count with keys (chosen) | Every copy that lacks a tick that a shard has logged | Below |

The root proposes a tick only after every shard has joined its term, so a restored root cannot catch up with
the count before the comparison. Opening and deleting a sale count as ticks, which lets a cluster with only
scheduled, paused or finished sales write nothing. The alarm does not count, because a new leader proposes it
before the shards have joined. Counting cuts would add nothing: a shard that has received a block logs it no
later than its next key.

A shard reports its logged tick, not the latest that it has received. A root that loses only idle ticks
therefore stops no sale. Within one lost disk per group the comparison cannot fire: the shard's tick was
committed before its `Join`, and the root compares after a ReadIndex.

## Results

| Test | Without the comparison | With it |
|-|-|-|
| The real-cluster test above | 2 of 6 runs fail | 0 of 11 |
| `loss` seeds, of which a sixth restore a 400 ms old root and crash every node right after a grant | 89 of 3,000 fail | 0 of 30,000 |
| `PUT` of a deleted sale's name after a rollback and a crash of every node | The test fails | `data_loss` |

The mutation `ignored_root_tick` keeps the left column reproducible. The simulation no longer excludes deleted
sales from the claim checks after a loss. For root disks of any age, it still delays other faults until the
blocks are logged: that is the limit in [docs/guarantees.md](../docs/guarantees.md#beyond-one-lost-disk-per-group).

A crash at a random time in a burst exposed the bug in only 8 of 3,000 seeds, because an earlier block of the burst
is usually logged; it now follows the first grant after 400 ms without one. That version failed 3 of 20,000 seeds with
the comparison: a later fault gave one root replica a copy from just before the grant, which is the documented limit.
A rollback now discards the simulator's other copies.

An idle cluster of one shard, for 20 s each, on a busy machine (one run):

| | No sale | One open sale |
|-|-|-|
| CPU of the root leader; of a root follower | 200 ms; 30-35 ms | 248 ms; 58-59 ms |
| CPU of the shard leader; of a gateway | 142 ms; 11-12 ms | 147 ms; 11-12 ms |
| Root log | No write | 100 records, 410 KB per replica |
| Shard log | No write | No write |

Ticks cost about 0.5% of a core in the whole cluster. They change no directory version, so they reach no
combiner or gateway. Compaction counts the records' padding, so it bounds the disk usage as for any other entry.

## Witnesses for the last 200 ms

Ticks left a hole: root disks from just before a block, and a new shard leader that never got it. The combiners and
gateways that carried the reply still know. Every cut now has a later time than the one before, so one number, the highest
`granted_at` seen, says whether the root has lost a cut of any sale. It travels up in every frame with the highest
directory version: 16 bytes a frame, and one comparison for each run of answers.

The root does not know how many combiners exist, and must not wait for a dead one. Waiting a fixed time after every
election would lengthen every failover. A leader therefore waits only until its *process* has run for 500 ms, twice the
longest redial delay, and only if a shard leader has inherited keys without a block. A replica that has not restarted
hears the combiners' probes during its election. In a new `loss` scenario, the root's disks are at most 50 ms older than a
grant and every replica crashes. Without the comparison (the mutation `ignored_witness`) seed 111 fails; with it, none of 30,000 does.

If the witnesses restart too, all disks equal those after a power loss just before the cut. That case remains.

## Reused sale ids

A sale's id was the log index of its creation, so a root that forgot a sale gave the id to the next one, and a claim in
flight reached the wrong sale (`loss` seed 9851 at the time). Each creation now adds 32 random bits to the directory
version. The wall time would have given readable ids, but repeats after a clock steps back.

## Keys that diverge at a shard

The documentation listed one more undetected case: a deposed shard leader regains its quorum while the root changes its
leader. A scenario for it showed that the hole was wider. The root retains a sale's last block until the next report.
If the peers of a cut-off leader are rolled back, its uncommitted keys are committed after all, and the retained block
fits them: 8 of 6,000 `loss` seeds gave a key two seats, gave a seat to two keys or refused a winner. The guard at the
time, the highest term that had joined the root leader, did not cover a leader that is elected again.

Each report now has a 32-bit checksum of the ledger's keys and their positions, which costs one multiplication for each
key. The root stores it with the block, and a joining leader verifies it. That replaced the guard and left 2 of 40,000
seeds: the old leader had not rejoined, learned of the seal from the directory, and answered `sold_out` to a key that its
successor had served. A seal now takes effect at a shard only with its last block; 0 of 30,000 seeds fail.

An incarnation id for each group was considered and not built. A re-created root is already detected by the shards and the
witnesses, and a re-created shard by its lengths. It would add only the loss of voids in a sale that has no seat in that shard.
