# An independent check of format 6

## Method

Format 6 rewrote the data path. A model that wrote none of it recorded real clients' requests and replies, and checked them against the documented promises with a program that shares no code with the server.
The clients used HTTP, RESP, TLS, pipelines and batches of several sales, with 6 to 200 sales at a time. They claimed, confirmed, released, voided, read, subscribed and disconnected, while sales were edited, paused, closed and deleted.
Nodes and whole groups were killed, paused and cut off, and replicas returned with empty or old disks. The runs used 4ac63088 to 691259a1 on a busy machine.

| Runs | Operations | Sales | Faults |
|-|-|-|-|
| 13 with at most one lost disk per group | 18,616,024 | 16,819 | 1,271 |
| 5 that killed 0.5.0 under load and continued with format 6 | 3,235,364 | 2,733 | 144 |
| 13 in which a group lost two or more disks | 2,730,962 | 3,196, of which 690 stopped | 197 |

The checker reported 2,002 of 2,007 corrupted records, of 16 kinds; the other five were not examined. In three further upgrades, all 2,459 reads, ledgers, waitlists and lookups were equal before and after.

## Findings

No number was issued twice, and no seat or confirmation was lost within the promises' conditions.

| Finding | Evidence | State |
|-|-|-|
| If the keys before a pause took the last seat or position, the pause replied with the counts from before them | 10 sales. `paused` with `granted` 1 of 50, all of which were granted. 0.5.0 was right | Fixed in 691259a1: 0 of 1,600 targeted pauses, against 8 of 700 before it under the same load |
| After the root has lost a control of a closed sale with holds, a pause or deletion of that sale gets `unavailable` for good | Also in 0.5.0. It should get a definite answer | [Fixed](bugs-finished-sales-after-losses.md) |
| A finished sale whose shard loses most disks can forget a receipt | One sale: 4 received seats became gaps again, and `count` was 517 with 521 acknowledged | Fixed likewise |
| After the root and a shard lost most disks, two deleted sales returned to a feed as `failed`, and one repeated its alarm | One run | Fixed likewise |
| `close` also replies without the counts during a failover of the root | Two replies. `api.md` named only a shard without a leader | Documented |

Of 128 reproductions of earlier bugs, 127 hold at 033290b4. The other requires at most 200 `offered` events a second, a limit that is now 5,000.

## Changed tests and promises

No limit or timing of the fault tests changed. The shard's unit tests and the drain, systemd and load tests assert as much as before, except for these:

- Four simulator seeds that were expected failures now pass. Two got replacements. The slow-sync known issue lost its test, and the zones' worst goodput went from 85% to 78%, while its test still requires 80 to 89%.
- The two tests of packed UUIDs allow 17,100 bytes instead of 16,200, and a sum of stages in `test_load.py` may equal the maximum plus 1 µs.
- The test of replicas in the systemd sandbox now needs root, and is otherwise skipped.
- The mutation `settle_request_dropped` was deleted with its code. The simulator's batches now span sales, which changes the runs of existing seeds.
- With many sales, the simulator lists the seats of only about 20, because more pages would miss their deadline without a fault.

Two expected failures pass because the promise changed. An offer can still appear after a close, but `offered_at` is now the root's earlier time. A restarted root still refuses subscribers while it waits for a shard, but no hold expires meanwhile.

The documents also promise less in three places. Old copies of the root and one shard can sell seats again undetected. A leader that was elected with a slow disk keeps its role for 1.9 s instead of 300 ms. The key `pacing` is refused.

## Not covered

Wrong clocks, corrupted or slow disks, power loss, overload, the message limit, the client libraries, mixed releases in one cluster, separate machines, and a run of the mutations.
