# Most replicas of a group lose their logs

## Problem

One of three hosts was cut off while the others sold seats 2 and 3. Those two then returned with empty disks. Each empty replica answered the other's recovery query,
both took the outdated log as their floor, and a new key got seat 2 while `status` was healthy. The comparison between the root and the shards found nothing,
because both had lost the same commits. Every earlier test and simulator mode damaged only one group, or restored all from one backup.

Five replicas had the fault with only two empty disks: three answers sufficed, so the fourth peer, which had the only copy of a commit, was not heard.

## Options

| Option | Outcome |
|-|-|
| Never count an empty replica's answer | The group never recovers, so nothing can be exported, and `status` shows only `recovering` |
| Stop only if the root and a shard both have a majority loss | Not built. The root alone can forget a close, and a shard alone a confirmation that it accepted without the root |
| Trust a survivor that led the last term | Not built. It cannot know that the lost disks elected no successor |
| Call a log incomplete only while it is empty | Loses a commit if the replica restarts during its catch-up (`DURABLE_FLAG` below) |
| Log the loss as a Raft entry | Not built. The replicas must remember it until that entry commits, so the hard state needs it anyway |
| A flag and two counts in the hard state, and the counts in every frame (chosen) | 17 bytes in a record once they are set, and 16 in a frame. The state machines' formats stay |

The cost is that two disks that are emptied together stop the unfinished sales even if the third has every commit.
A start takes one more sync, because an incarnation must be durable before a peer can use it as evidence of an old disk. Otherwise two power cuts in a row would look like a loss.

## What went wrong on the way

At its first start every replica is incomplete. Two rules keep that from counting: a bootstrap waits until all have recovered, and a loss needs a term above 0.
They were not enough. A query could combine answers from before the bootstrap with one from after it, which gave a false loss in 5 of 10,000 seeds of the group simulation, and
in 1 of 5,000 of the cluster's. A loss now needs a query that started when a term above 0 was known. The model has atomic queries and cannot show this; the group simulation checks it at every step.

A corrupted log could be truncated before its flag was stored, so the store first creates the file `incomplete`. A corrupted last record stays undetected, because a crash tears one in the same way.

## The model

`model/majority_loss.pml` lets any number of disks be emptied, and has no evidence from other groups.

| Bounds | Result | States | In CI |
|-|-|-|-|
| Three replicas, 4 restarts, 3 commits, 4 terms | Holds | 24,041,453 | With 2 commits and 3 terms |
| Five, of which three restart and two campaign; 3 restarts, 2 commits | Holds | 1,861,505 | yes |

| Dropped clause | Change | Violation |
|-|-|-|
| `DETECTION` | No loss is counted | A lost commit |
| `DURABLE_FLAG` | A restart forgets that a partial log is incomplete | A lost commit |
| `DURABLE_COUNT` | A restart forgets the counts | A lost commit |
| `EVERY_QUERY` | A repeated query lowers the floor without counting a loss | A lost commit |
| `COMPLETE_MAJORITY` | Three answers of four always suffice | A lost commit |
| `CLEARED_FLAG` | A log stays incomplete | A false loss |
