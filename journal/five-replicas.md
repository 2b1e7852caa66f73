# Groups of five

## Problem

A starting replica needs answers from a majority that excludes itself. With three replicas that is both peers, so one restart beside one
dead machine stops the group. [docs/replication.md](../docs/replication.md#three-or-five-replicas) has the cost of five.

## The model

With five, a replica that has lost its disk need not hear the candidate or leader that holds its old vote or acknowledgement. One of the
three peers that it does hear is in that quorum, and its next frame carries the new incarnation. `model/five_replicas.pml` checks this. Votes,
acknowledgements and answers are counted one at a time. Writes are durable at once, two processes campaign, only two ids restart, and an old
disk is that of the first state. It omits snapshots, ReadIndex and liveness. [verified-logs.md](verified-logs.md) covers two lost disks.

| Bounds | Result | States | In CI |
|-|-|-|-|
| Terms up to 3, one lost disk | Holds | 585,770 | yes |
| Terms up to 2, two restarts | Holds | 758,384 | yes |
| Terms up to 3, two restarts | Holds | 19,619,960 | no |
| A clone; it, its original and one other replica campaign | Holds | 1,523,648 | yes |
| Two answers suffice; a replaced process keeps its vote; lower incarnations are not refused; two disks are lost at once | Two leaders, each | | yes |
| A replaced process keeps its acknowledgement | Lost commit | 335,066 | yes |

## Split votes

Of four followers, the best two can both win a pre-vote. The test kills the leader with random logs and delays of the closes; a slow seed
waits for a timeout of about 185 ms. Each row changes the one above.

| Rule | Slow seeds |
|-|-|
| A candidate withdraws for any better rival | 3 of 200 |
| Only if its vote elects that rival, since it may otherwise be about to win itself | 4 of 1,000. In the one traced, pre-votes from the previous term made a second candidate depose the winner |
| Pre-votes count only in the current term | 0 of 1,000 |

## The size

The size follows from the ids in `cluster.toml`, so it has no key that could contradict them. A record stores five incarnations only if one of
the last two is set, so the records of a group of three are unchanged, and a replica can tell the size of its stored group.
