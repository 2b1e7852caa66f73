# Two cuts between four hosts withheld the alarm and refused claims

**Found by** an independent model-run test of the [handover policy](bug-handover-policy.md), on real processes. It was a regression of that policy, which turned a late alarm into none while the cuts lasted.

**Symptom.** Hosts 1 to 3 had the replicas, and hosts 1 to 4 a gateway each. The links 2-3 and 1-4 were cut, so every gateway still reached a majority.
There was no alarm in 30 s in 3 of 3 runs, two of four gateways were not ready, and one refused claims. The policy before it kept rotating the lead, and delivered the alarm after up to 18.7 s.

**Cause.** Each replica has lost one gateway, so no choice of leader serves them all.

**Fix.** A leader that stays opens a tunnel to each lost child, through a follower that reports that child (`ChildRelay`). Both ends treat the tunnel as one more link, so
flow control, resending, receipts and the directory work as on any other. The follower reads no payload, and keeps no state but the tunnels that it has paused.

| Alternative, not built | Why not |
|-|-|
| The root hands over on a tie after each alarm | It costs an election for each sale, and serves no claim |
| Followers pass on their committed sale states | It serves no claim, read or admin request |
| The child asks a follower for the tunnel | Every child would ask at every failover, which the message limit does not allow |
| Tunnels between a shard and the root | The root's session assumes one link for each shard replica, and either group can move its leader instead |

The first version relied on TCP for a tunnel's order. The simulator also drops and repeats frames between replicas, so tunnels and probes have sequence numbers.

**Cost.** A gateway or top-level combiner has one more parent slot for each group. A tunnelled claim takes one more hop, and its link has half the message rate.

**Tests.** The simulation mode `cyclic_cuts`, and `cut_gateways_cyclically` in `tests/faults/test_machines.py`. The mode `host_cuts` had as many hosts as replicas, and so missed the bug.
It now has up to five hosts for groups of three, and claims seats at every gateway. `ChildRelayTest` covers the sessions and the backpressure.
