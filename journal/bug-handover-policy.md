# Handovers that were missing, and handovers that helped nobody

**Found by** independent model-run tests of real processes under cuts and packet loss.

| Symptom | Cause |
|-|-|
| With combiners, one cut between two of three hosts left a sixth of the gateways without the alarm | Only a majority of combiners caused a handover, but a gateway's backup parent can be on the leader's side of the cut |
| With two cut links, two root replicas exchanged the lead, and the alarm took 12 s | The first follower that heard the child won, whatever it had lost itself |
| After ten healed cuts the alarm took 11.5 s | Every handover doubled one backoff, up to 32 s |
| A host with 20% packet loss caused 37 elections a minute | One retransmission timeout counted as a cut, and the lossy host's own replica always heard its gateways |
| A gateway without the root stayed ready, also if it had lost a shard too | Only the root said which groups were running |

## Fix

`CutPolicy` compares what a follower would gain with what it would lose. Children do not send heartbeats to followers, so a replica learns of a lost child only while it leads. It reports
that child until it hears it again. Each handover thus either improves the leader's reach or reveals a loss, and the sequence ends unless a slow disk causes handovers too. Cuts no longer need the exponential backoff.

A child counts if it reaches a majority, which is what the alarm's promise requires. A follower without a current report counts as reached, because it may be on the child's side.
This excludes the gateways of a lossy host, which only their own replica hears steadily.

A link that returns after it was lost raises the group's delay from 75 to 700 ms, for 64 s. The delay does not grow further, so a real cut still ends within the alarm's 2 s.

Shard leaders now say whether they reach the root, in `Service::other_groups`, so the rule for an unreachable shard covers the root too.

## Failed attempts

| Attempt | Result in the simulation of a lossy host |
|-|-|
| Damping for 16 s | Idle links lose too few packets to renew it: 5 to 8 elections a minute in 7 of 16 seeds |
| Only children's links count as flapping | While the root led on the lossy host, one shard moved 8 times a minute, in 1 of 100 seeds |

## Cost

- A cut within 64 s of a healed one stalls the affected claims for about 0.8 s instead of 0.2 s.
- One combiner's cut link now moves a leader, and a gateway that reaches a single follower usually does not.
- Gateways that are cut off from a running root leave the load balancer, although they could still serve claims.

## Why a cut-off leader does not always hand over

"A leader hands over whenever it has lost a child that a follower hears" cannot hold together with progress. Let each of three replicas be cut from another gateway: every leader then meets the condition, and the elections never end.
The leader cannot single out that case in advance, because children send followers nothing until they have lost the leader. During an outage of the root, a shard's successor could not serve at all.
What the rule was for does hold: the child is served, by a new leader or else through a [tunnel](bug-two-cuts-withhold-alarm.md). The modes `host_cuts` and `cyclic_cuts` check that at every gateway that reaches a majority.

## Tests

The simulation mode `host_cuts` runs every single and double cut between three or five hosts, with and without combiners, then a cut from the root and a lossy host. `CutPolicyTest` covers each rule.

## Later changes

- If every replica had lost some child, no leader served all of them. [Tunnels](bug-two-cuts-withhold-alarm.md) now do.
- A cut-off leader and a follower with a slow disk [exchanged the lead](bug-slow-successor.md).
- A lossy host still caused 2 to 5 elections a minute, and a leader behind a slow link stayed. [Their fix](bug-slow-network-leader.md) replaced the damped handover by a tunnel,
  and only a link that returns within 2 s now starts the damping.
