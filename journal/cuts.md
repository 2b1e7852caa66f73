# The handover after a cut

## Problem

On three machines without combiners, a cut between two of them stalled claims for 887 to 2,505 ms, against a target of 400. Each leader keeps its quorum through the third
machine, so only a handover helps. A gateway probed the followers after its echo timeout of 200 ms or more, and the leader then waited for 225 ms.

Some handovers took 670 ms. The wait restarted whenever the kind of advantage changed, probably when the root's handover left the shard without a root for a moment.
The root itself could take 900 ms, because a gateway sent it only one heartbeat in 500 ms.

## Options

| Option | Outcome |
|-|-|
| Shorter constants | Not built. The leader knew only that *some* gateway was silent and that *some* gateway sought it. Beside one idle or dead gateway, every stall of the leader looks like a cut |
| Probe after the measured echo timeout | Not built. One stall of 100 ms raises it to 300 ms, so it is longest on the machines that missed the target |
| The Raft follower reports for the gateway on its machine | Not built. It cannot reach the leader either, and nodes do not know which of them share a machine |
| Compare the two paths of one child (chosen) | Below |

A child sends the same probes to the leader and the followers once an echo is 60 ms later than the link's minimum round trip, and keeps its leader meanwhile. Followers report which children probe.
A stalled child probes nobody, a stalled leader finds the probes when it resumes, and a stalled follower's report is too old to count. No margin for stalls is needed, so the leader's 100 ms of silence and the
common delay of 75 ms replace the delays for gateways and for the root. Each part has a mutation, which the simulation mode `machines` detects:

| Without | First failure |
|-|-|
| Probes before the echo timeout | The last handover takes 556 ms |
| A busy child's heartbeats to the root, 40 messages/s | 522 ms |
| The child's identity | A handover under stalls of 20 to 150 ms |
| The wait of 200 ms in a child that has no leader | A handover after a gateway's restart |

**A wrong guess:** heartbeats to the root only while another leader is overdue would be free. In 6 of 91 cuts the gateway that lost the root had lost no shard, and the root moved after 365 to 516 ms.

At a cut between a shard leader and the root leader, the root now moves first. Keeping the old order would have needed a delay of its own, and the root must leave in the case of three machines anyway.

## Results

Times are in ms. The real processes ran on one busy machine at 30,000 claims/s, with a firewall between three sets of nodes, alternately.

| | 1f1dc4b | 17fa55c |
|-|-|-|
| Simulation: the last leader has left the two machines | 425 to 909 | At most 189; 192 with five replicas |
| Real processes: stall, both directions cut | 437, 673, 447 | 198, 194, 193 |
| Only towards the shard leader's machine | 431, 677, 452 | 182, 183, 179 |
| Only from it | 461, 514, 440 | 276, 351, 282 |

Every leader moved once. In the last row the leader still hears the child, until that has 24 frames without an echo or reaches its echo timeout.

## The cost: packet loss

TCP's minimum retransmission timeout is 200 ms, so no detector can tell it from a cut after 175 ms. Each run had 15 s of loss between all three sets.

| Loss | Variant | Runs | Handovers | Stall | p99, in the last 8 or 4 runs |
|-|-|-|-|-|-|
| 1% | 1f1dc4b | 11 | 0 to 1 | 49 to 411 | 17 to 173, median 37 |
| 1% | 17fa55c | 11 | 0 to 4 | 173 to 253 | 21 to 179, median 84 |
| 1% | 17fa55c, `rto_min 50ms` on the route | 8 | 0 to 1 | 80 to 125 | 45 to 70 |
| 5% | 1f1dc4b | 7 | 1 to 4 | 569 to 860 | 283 to 620 |
| 5% | 17fa55c | 7 | 26 to 31 | 537 to 885 | 369 to 554 |
| 5% | 17fa55c, `rto_min 50ms` | 4 | 1 to 3 | 187 to 252 | 66 to 147 |

A socket option could set that minimum on recent kernels. It was not built, because its spurious retransmissions on machines with steal time are unmeasured.

Two of these runs had a handover outside the period of loss, and 96 further starts had none. The probable cause is a leader that was elected before a gateway had dialed it. A child that has
never connected now counts as silent only 500 ms after the replica's start.

## A silent leader with direct gateways

The slowest of about 150 simulated power losses, with links and syncs of up to 2 ms, took the root's and two shards' leaders:

| ms after the fault | Event |
|-|-|
| 50 | All followers have timed out |
| 55 | The last election is won |
| 59 | That leader has committed its first entry |
| 64 | It has joined the root |
| 68 | The gateways' claims have arrived again |
| 76 | The oldest claim, sent 15 ms before the fault, is granted |

No gateway waits for a timer, because a new leader announces itself. After the [followers' timeout](measured-timeouts.md), only round trips remain.
