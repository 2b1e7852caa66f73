# Two processes with one id

## Problem

A copy of `root-2`'s directory, started at another address, passes the restart rule: both peers answer it. The original
still runs, so {root-0, root-2} and {root-1, the copy} are both quorums. With one shard on each side of that partition,
version 0.1.0 gave seats 3 to 27 to two keys each (`tests/faults/test_clones.py`; one of three runs got that far, because
without a partition the two processes disconnect each other several times a second, and the root passed term 340).

## Options

| Option | Result |
|-|-|
| Bind a replica to its host through the certificate | Existed. A clone has the certificate, and a replaced pod has the host name |
| Refuse a second connection of one id | Not durable, and not agreed: each peer may keep another process |
| A membership change in the log for every start | Needs a leader, which a group lacks after a power cut |
| Incarnations, stored by both peers during recovery | Chosen. Costs one more round trip and one sync on each peer for a start, and 48 bytes in each Raft frame and log record |

## Decisions

- **Every frame carries all three incarnations**, not only the hello and the answers. Safety then rests on code without
  I/O, which both simulations run with no help from the transport. It also lets the querier tell one peer about the other,
  so two answers agree on the next query even while the link between those peers is cut.
- **The number starts at the wall time.** With a plain counter, a process that dies after telling one peer its number
  leaves a value that a restored disk or a delayed frame can reveal later, and that would fence the only process. This
  was reasoned, not measured. The group simulation fails if the latest process is ever fenced, and passes 10,000 seeds.
- **Stateless nodes are ordered by start time.** The first design let a process replace a connection once and refused it
  when it came back. That needs memory for each id, and three processes defeat it. Refusing the older process while a later
  one is connected needs none. After a clock steps back, a restarted node waits until its old connection closes: 2.5 s at most.
- **Disk format 2 appends the incarnations to each record**, and keeps the checksum seed of format 1. An upgrade therefore
  rewrites only `identity`, and cannot be interrupted halfway.

## The model

`model/incarnations.pml` has four processes, two of them with one id. Elections and appends are atomic, logs and terms are
durable at once, a lost disk is empty, and the first of two answers may be arbitrarily old. No process is ever fenced, so
safety does not depend on that. It omits snapshots, ReadIndex and liveness.

| Bounds: one clone, one lost disk, and | Result | States | In CI |
|-|-|-|-|
| Terms up to 3, 1 restart | Holds | 880,394 | yes |
| Terms up to 2, 2 restarts | Holds | 6,856,999 | no |
| Lower incarnations are not refused | Two leaders | 15 | yes |
| Answers need not agree | Two leaders | 1,468 | yes |
| An answer precedes the sync | Two leaders | 191,696 | yes |
| A disk is lost while the clone is unready | Two leaders | 8,768 | yes |

Terms up to 3 with 2 restarts did not finish in 70 s. Dropping the sync of relearned incarnations should need 3 restarts and
2 lost disks; that search ran out of 1.5 GB at 11 million states, so the clause is kept without a counterexample.

## A replaced leader and two old disks

A paused shard leader was replaced, and both followers then got old disks. They recovered from each other and from it, so it
resumed its term without the comparison with the root, and confirmed a seat that had been offered since.

| Option | Result |
|-|-|
| The root tells the leader that its session has ended | Existed, and fails if the leader cannot hear the root |
| Every confirmation waits for the root | Not built: confirmations must continue without a root leader |
| Resign once both followers have restarted in the term | Not built: every rolling restart would cause an election |
| Resign when two followers have restarted and neither has replied since | Chosen. `model/two_lost_disks.pml` loses a commit without the rule; [verified-logs.md](verified-logs.md) has its results |

The mutation `replaced_leader_confirms` removes the rule, and 14 of 60 `none` seeds then give a seat two holders. A reply clears the suspicion, because that follower has recovered from a peer that had not restarted.

## Wrong guesses

- The first test partitioned everything at once, and the clone's side granted nothing: a new root leader waits for every
  shard. The root has to split first.
- Neither simulation detects an answer that precedes the sync (2,000 and 1,500 seeds). It needs both peers to forget the
  incarnation while the original still runs. The model and a scripted test cover it.
- Incarnations hid four existing mutations: the nonce, the election id, the lowered match index and the unsynced entries
  in an answer each became a second guard against what an earlier process did. Those patches now remove both guards.
