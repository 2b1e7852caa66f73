# The alarm's bound with a slow disk

## Problem

The alarm must come within 2 s of the last grant. If the root's leader failed at that grant and a surviving replica's syncs took 400 to 600 ms, it took
[2 to 4 s](bug-slow-disk-delays-alarm-after-failover.md). The slow replica won the election, resigned because the sync of the alarm's entry outlasted 300 ms, and a second election needed its disk again.

## Decision

A resignation helps only if the others can commit without that disk. A replica that won although its vote took a time D has evidence that they cannot: they elected nobody meanwhile.
While too few followers are present, it therefore tolerates syncs of 2 D, for the first 1.9 s of its term. One fast sync ends the tolerance.

| Sync, ms | 0 | 300 | 400 | 500 | 600 |
|-|-|-|-|-|-|
| Alarm before, ms | 187 | 1,080 | 2,584 | 3,184 | 3,784 |
| After | 187 | 1,080 | 1,380 | 1,680 | 1,980 |

The times are simulated, in `LateAlarm.FailoverMeetsTheBoundWithASlowDisk`. What remains is the failure's detection and three syncs: the vote, the term's first entry and the alarm's entry.

| Option, not built | Why not |
|-|-|
| Tolerate the disk for the whole term | The absent replica may return and reach only the other follower. Those two would be fast, and the slow leader cannot see that |
| Put overdue alarms in the term's first entry | Two syncs instead of three move the limit from 600 to 900 ms, for a command that Raft must take from the state machine |
| Followers announce the alarm | See below |

## The conflict with a resignation after 300 ms

0.3.0 also promised that a leader whose disk alone stalls resigns after 300 ms. With Raft's elections, both promises cannot hold for syncs of D = 500 ms. Let the slow replica S be the only survivor with the last cut, so that it must win.
Its vote takes D, and its term's first entry is then being synced. If it resigns 300 ms later, the next leader needs a new vote of S, which follows that sync, and then a commit on S's disk. That is at least 4 D after the failure's detection,
or over 2 s, even if the alarm were in the term's first entry. Without the resignation it is 3 D. Clients see the alarm and not the resignation, which here gives no group a faster disk, so the alarm's promise was kept.

## The limit of this commit rule

A leader L sends an entry while its own sync runs. Let F be the fast follower, and S the slow one, which has not synced the last cut.

- In execution A, L and F have synced that cut, so the last seat is granted. L fails before it sends anything more.
- In execution B, L fails just before its sync completes.

Every other node has the same inputs in both. In B the cut is on one disk. If the alarm came before S had synced it, a power failure with the loss of F's disk, which the group
must survive, would erase the cut, and seats would be granted after the alarm. So in B, and therefore in A, the alarm waits for a sync of S, and no bound holds for every disk.

This is no proof for every design. If a last cut counted as granted only once a follower knew of its commit, that follower could announce the alarm without any disk. Children would have to take
sale states from followers, and every read would have to wait for such an alarm. With syncs above 600 ms the bound stays a known issue; the root then serves no claim in time either.

## "Never before the last grant" after two lost disks

A root that is restored from a deposed leader's disk [can announce a sell-out that was never committed](bug-restored-root-commits-old-cut.md). This cannot be excluded together with the bound:

- In execution A, every root replica restarts just after a committed last cut, while one shard is down. These faults are tolerated, so the alarm is due within 2 s.
- In execution B, the root's disks are replaced by copies with the same contents, whose last cut was never committed. The cut that was committed instead went only to the shard that is down, and the nodes that carried it have restarted.

The running nodes have the same disks and inputs in both until that shard returns, so they raise the alarm in both or in neither. The promise covers A and not B, which loses more than one disk.
