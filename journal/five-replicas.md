# Groups of five

## Problem

A starting replica needs answers from a majority that excludes itself. With three replicas that is both peers, so one restart beside one
dead machine stops the group.

## The model

With five, a replica that has lost its disk need not hear the candidate or leader that holds its old vote or acknowledgement. One of the
three peers that it does hear is in that quorum, and its next frame carries the new incarnation. `model/five_replicas.pml` checks this. Votes,
acknowledgements and answers are counted one at a time. Writes are durable at once, two processes campaign, only two ids restart, and an old
disk is that of the first state. It omits snapshots, ReadIndex and liveness. [verified-logs.md](verified-logs.md) covers two lost disks.

| Bounds | Result | States | In CI |
|-|-|-|-|
| Terms up to 3, one lost disk | Holds | 585,770 | yes |
| Terms up to 2, two restarts | Holds | 794,516 | yes |
| Terms up to 3, two restarts, before the term step | Holds | 19,619,960 | no |
| A clone; it, its original and one other replica campaign | Holds | 1,523,648 | yes |
| Terms up to 2, two disks lost at once; only one leader per term is checked | Holds | 1,267,783 | yes |
| Two answers suffice; a replaced process keeps its vote; lower incarnations are not refused; two disks are lost at once, without the term step | Two leaders, each | | yes |
| A replaced process keeps its acknowledgement | Lost commit | 335,066 | yes |

## Two leaders in one term

D and E elect A while B and C are cut off. Both then lose their disks, recover from B, C and each other, and elect B in the same term. With three
replicas that cannot happen, because a recovery hears A. The five promises assume one lost disk, but
[loss detection](../docs/guarantees.md#beyond-one-lost-disk-per-group) does not. A commits nothing more, since it resigns on learning of the restarts.
However, it then follows B with other entries under the same terms and indexes, which log matching accepts, and it takes B's verification id. As a later
root leader it could issue a number again without `data_loss`. The model shows the two leaders; the rest follows from the code, and no simulator seed has shown it.

| Option | Outcome |
|-|-|
| A recovering peer's answer counts only if all four answer | Not built. The group could not restart after a power loss beside a dead machine |
| Each replica owns every fifth term | Not built. A leader that loses its disk can win its own term again |
| A replica that recovers with a recovering peer's answer, and without all four, adds a random step of up to 1,000,000 to its term (chosen first) | One byte in each answer. After a restart of the whole group the term is large |

The model assumes that the step passes every forgotten term. A random one hit a given term with a probability of one in a million, so a [reserved step](bug-term-step-collision.md) has replaced it. The survivor's
log now conflicts with the new leader's, as in a group of three.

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

## The cost

| Three runs each | Three | Five |
|-|-|-|
| Granted p50, ms | 7.0, 6.9, 7.3 | 47.6, 7.5, 7.9 |
| Granted p99, ms | 20, 11, 10 | 285, 13, 14 |
| Cores of all replicas at peak | 2.7, 2.5, 2.7 | 2.1, 3.9, 4.4 |
| Messages/s of the busiest node | 5,108, 5,134, 5,477 | 4,236, 6,507, 6,555 |

These are `bench/run five-replicas` (500,000 grants/s, 2 shards), and the same with `--set cluster.root_replicas=3 --set cluster.shard_replicas=3`, at 8a5fea9 on one
32-core machine with one disk. The first run with five spent most of its time in commits.

## Undetected mutations

Nine mutations passed with five replicas. Six of them break the restart rule. They need a decision by exactly three replicas, of which the other two stay
uninformed until a voter has lost its disk and recovered. The 1,000 random seeds never had that. More seeds would find five of the six, at several times the cost.
`five_lost_disk_test.cpp` has four directed schedules instead, which take milliseconds. Each mutation violates a safety property there, so none of these rules is redundant.

| `raft_restart_` | Failed random seeds | The first | Violation in the directed schedule |
|-|-|-|-|
| `ready_before_term` | 10 of 5,068 | 1,658 | Election durability |
| `keeps_term` | 10 of 6,003 | 1,705 | Election durability; two leaders |
| `votes_below_floor` | 2 of 8,000 | 2,783 | Leader completeness |
| `campaigns_below_floor` | 2 of 8,000 | 3,350 | Commit durability |
| `vote_unspent` | 1 of 8,000 | 3,626 | Two leaders |
| `ignores_election_id` | 0 of 8,000 | | Election durability |

`hold_partial_offer_after_close` has been checked by a unit test since 94acbbf, at any group size.

`replaced_leader_confirms` and `raft_replaced_leader_resumes` remove the resignation after two concurrent restarts. That rule is redundant with five. The old leader needs two followers in
its term, so at least one of its successor's three voters. The first of those to recover that term needs three answers without the successor's term, and only the old leader and one follower
never knew it. The third is therefore from a voter that is recovering too, which causes the random step of the term, and that deposes the old leader.

**A wrong guess:** this argument seemed to explain the passing audit, but it also passed without both rules. It restarted four followers, which elected a leader before the old one resumed.
One follower now stays down. Without both rules (`replaced_leader_five_confirms`), seed 1 has two holders of a seat. Without the resignation alone, 3,000 seeds pass.

Once a confirmation's reply waited for the root, the old leader handed over before it answered, and both mutations passed at either group size. The audit now cuts its followers off from the root too.
