# Memory of deleted sales

In a 14-minute soak with 6,700 sales created and deleted, the root's resident memory grew from 15 to 42 MB
with no plateau, and a shard's by about 2.7 KB per sale. That looked like a leak. It was the Raft log's retained
tail, which grows with entries and not with sales, and had not reached its bound.

The bound was also too loose. An entry was counted as its command plus 48 bytes, without the `shared_ptr`
control block and malloc's overhead, and the root's commands have only a few dozen bytes. It now counts 88 more.

To separate the two causes, 16 clients created a sale, claimed one seat, closed it and deleted it, 120,000 times,
on one shard. That is 3.4 root entries per sale. Resident MB, one run each:

| Deleted sales | Root, before | Root, after | Shard, after | Combiner | Gateway |
|-|-|-|-|-|-|
| 0 | 15.9 | 16.0 | 68.4 | 19.7 | 13.3 |
| 10,000 | 22.7 | 22.9 | 69.0 | 19.8 | 15.3 |
| 30,000 | 44.1 | 43.0 | 69.5 | 22.5 | 22.1 |
| 60,000 | 71.0 | 55.5 | 71.0 | 32.0 | 31.7 |
| 90,000 | 79.6 | 63.0 | 80.8 | 37.0 | 36.9 |
| 120,000 | 94.4 | 77.4 | 95.6 | 51.0 | 50.9 |

The root grows by 900 bytes per sale until the tail is full, at about 30,000 sales instead of 60,000, and then
by 380. A combiner or gateway, which has no log, grows by 260 to 310, and a shard by 410 once it has used up its
heap reserve. That remainder is the tombstone: a sale record and its three index entries, whose hash tables grow
in steps. By extrapolation, the limit of 1,000,000 names costs each node 300 to 400 MB.
