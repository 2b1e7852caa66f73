# Measured timeouts on leaders

## Problem

A follower waited a fixed 180 ms for a silent leader, plus a margin after frames that were over 60 ms apart. That wait was most of the
stall ([failover.md](failover.md)). A shorter fixed timeout deposes every leader that stalls for as long.

## The estimator

| Option | Outcome |
|-|-|
| Mean plus four deviations, as TCP has, or a phi accrual detector | Not built. A loaded leader sends 667 frames/s, so one stall of 60 ms among them barely moves either |
| One peak with a fast decay, as the old margin had | It forgets a stall within 2 s, so with a floor of 50 ms every later one causes an election |
| One peak with a slow decay | Not built. One overload would leave the timeout at 630 ms for minutes |
| Both peaks, the slow one limited to 150 ms (chosen) | In the group simulation, five stalls of 70 ms, 1 s apart, cause one election |

An idle link says nothing about the load that follows, and has no claim to delay. The floor of 50 ms therefore applies only after 200 ms of
continuous rounds. Such a leader sends a frame every few milliseconds anyway, so its heartbeat interval of 15 ms adds at most two frames
for each follower when the load ends.

## Elections on a saturated host

The mode `shared_cores` overloads 3 or 4 simulated cores, and the leader's loop then stalls for longer and longer.

| Timeout under load | Seeds with an election, of 60 | Of 300 |
|-|-|-|
| The heartbeat interval plus the margin, at least 50 ms (first version) | 9 | 49 |
| The same, at least 75 ms | 7 | |
| The same, at least 180 ms | 1 | 12 |
| The same with twice the margin, at least 50 ms | 1 | |
| 50 ms plus the margin (chosen) | 2 | 19 |

A minimum that absorbs the first 35 ms of margin ignores the small delays that announce the large ones.

## Stalls

One machine with 6 gateways, 2 combiners and 2 shards, at 500,000 grants/s for 2.2 s, with the fault at 1.4 s. Stalls are in ms, from alternating
runs. The second binary has the first version above, and also other changes. No run had a further election.

| Fault | e79a1c1 | 8a5fea9 | With five replicas |
|-|-|-|-|
| A shard leader pauses | 192, 195, 395 | 70, 69, 69 | 73, 70, 75 |
| The root leader pauses | 187, 191, 185 | 62, 65, 64 | |
| A shard leader is killed | | 24, 19, 20 | |
| The root leader is killed | | 19, 17, 18 | |
| None | | 29, 16, 13 | 303, 20, 23 |

With the chosen version, the two pauses stall for 66, 66, 69 and for 64, 66, 66.
The timeout is still the largest part. The second follower's expires 1 to 10 ms after the first one's,
and the election then takes 1 or 2 ms.

On three separate machines, 10 minutes at 500,000 grants/s with concurrent exports had 2 root elections with the first version, and none in
three shards. Followers suspected a leader 31 times.

## Both followers must suspect

A replica used to ignore pre-votes for 110 ms after a frame of its leader. A follower that was paused could therefore grant one before it
read the leader's frames, and then refuse the vote: the candidate ended the term and could not win. A replica now answers only once its own
timeout has expired, which also makes the longer of the two measured timeouts the group's.

A frame can still arrive between the pre-vote and the vote. The replicas with better logs then campaign at once, so the group loses its
leader for one election instead of one election timeout. Keeping the term itself would need a candidate that raises its term only after it has
won, which was not built.

## The shortest timeout is the group's

On three machines the two followers' timeouts differed by up to 104 ms, and the election waited for the longer. A follower's margin covers the
leader's stalls, which every follower measures, and its own link's and machine's, which cannot reach the other follower. A pre-vote now carries the
timeout that has expired, and a follower that still has its leader shortens its own to it, with a new grace period. It must itself have heard nothing for that
long, so one bad link still deposes nobody. Only the first pre-vote carries the value: a follower that stays cut off measures nothing more.

All processes of one machine were stopped at 3 million claims/s. These are the ms until its shard had a new leader, in runs that partly alternated:

| Longest timeout | Shortest timeout |
|-|-|
| 149, 186, 252, 138, 133, 91 | 136, 101, 148, 129, 119, 100, 108 |

The first version failed `RecurringStallsOfEveryLeaderStopCausingElections`: a deposed leader had not measured its own stall, so it had the shortest timeout and deposed
its successor at the next one. A leader now measures the lateness of its own appends. A restarted follower still has no history.

After the election, the new leader serves within 5 ms, and needs 40 to 50 ms for the 100,000 waiting claims, which is its core's rate. Slow start costs one commit of that.

## Slow disks

With three slow disks, `slow_disks` seeds 823 and 9945 changed the leader because a follower's only sync was short by chance. The comparison now
needs four syncs of each follower, and the leader appends empty entries to get them when a command has waited for 80 ms. Five syncs
delayed the detection of a slow leader with a write every 80 ms to 411 ms, against a limit of 400.
