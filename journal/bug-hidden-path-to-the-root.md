# Seven cuts separated the root from a shard, although a path remained

**Found by** an independent model-run test of the [search for the root](bug-both-leaders-cut-from-other-group.md). In both cases every claim got 503 until the test ended, with every node ready.

| Symptom | Cause | Fix |
|-|-|-|
| The search ended after one handover if the successor was cut off too | It needs evidence that the gateways reach the root, and only active links carried that. A leader that has never joined the root serves nobody, and has no active link | Every frame counts as that evidence |
| By reading: in a group of five, the search would alternate between two replicas | Each leader chose its last follower | It chooses its followers in turn, starting with the next replica |
| The root's leader stayed if only a replica that it cannot hear reached the shard | Only shards searched | The replicas' probes name the shards that seek a leader at the sender and at its peers. The leader hands over to a follower that hears such a replica, and that one to the replica |

A blind search of the root, like the shard's, was not built: it would change the root's leader throughout every outage of a shard.

The first version always chose the next replica. An independent test showed that two replicas then exchange the lead for good if the second is cut off from the third.

**Cost.** Two more fields in each probe. A shard that is cut off from the whole root keeps changing its leader, every 5 to 32 s.

**Test.** The simulator's mode `hidden_path`, with both group sizes. Before the fix 12 of 12 seeds failed, and with it none of 200.
