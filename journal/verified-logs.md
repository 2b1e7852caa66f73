# A root election while a shard is down

## Problem

A new root leader compared its state with every shard's before it granted a seat, to detect the loss of two root disks. A root election
while one shard was down therefore stopped every key.

## Options

| Option | Outcome |
|-|-|
| Wait for the shards only for a while | Not built. A restored root would grant seats again whenever the one shard that knows is down |
| Skip the wait if the leader has not restarted since the last comparison | Two peers with old disks can elect it (`VERIFIED_VOTERS` below) |
| Log the incarnations at each comparison, and skip the wait if the voters have them | Not built. It needs a log entry after each restart. With five replicas, two quorums can share only replicas that lose their disks, so unrestarted voters can have followed different leaders (`SAME_VERIFICATION`) |
| A random id in the memory of each process that has a verified leader's log (chosen) | No disk format, and 8 bytes in each append and vote. A restart clears it, and the next append restores it |

## The model

`model/two_lost_disks.pml` starts with a verified leader. An old disk is that of the first state, unless it comes from a backup. In a group of five, two replicas
campaign, and two others restart, always with old disks. The model omits two leaders that write different entries under one term and index.

The state counts are from before [a winner kept its predecessor's id](bug-two-root-failovers-stop-shards.md).

| Bounds; five replicas have two commits | Result | States | In CI |
|-|-|-|-|
| Three replicas, 3 commits, 3 restarts | Holds | 513,271 | yes |
| Three replicas, 3 commits, 2 restarts, a backup from any state | Holds | 4,522,848 | yes |
| The same with 3 restarts | Holds | 15,465,437 | no |
| Five, 2 restarts, 1 election | Holds | 244,376 | yes |
| Five, 2 restarts, 4 elections, 1 append to a single follower | Holds | 9,088,292 | no |
| Five, 2 restarts, 4 elections, no append to a single follower | Holds | 1,558,530 | yes |

| Dropped clause | Change | Loses a commit with |
|-|-|-|
| `RESIGNATION` | A leader stays although two followers have restarted together | Three replicas |
| `TWO_SUFFICE` | It resigns only when all have | Five |
| `VERIFIED_VOTERS` | The winner's own id suffices | Three |
| `SAME_VERIFICATION` | Any ids suffice | Five, and four elections; it holds with three elections |
| `SAME_INCARNATIONS` | A follower takes the id of a leader that has missed a restart | Five; it holds with three replicas |
| `WHOLE_LOG` | A follower takes the id from a heartbeat | Five; it holds with three replicas |

Five replicas with three elections and any number of single appends did not finish in 400 s.
