# Three cuts separated the root's leader from a shard's leader

**Found by** an independent model-run test of random cuts between real processes.

**Symptom.** The root ran on hosts 1 to 3 and led from 1. A shard ran on hosts 2 to 4 and led from 4. With the links 1-3, 1-4 and 2-4 cut, no seat was granted until one healed,
although both groups had a leader and the gateways stayed ready.

**Cause.** A leader hands over only to a follower that reaches the other group's leader. Each leader was cut off from the one follower that did.

**Fix.** Probes also say how many replicas their sender reaches. A shard leader that has no root while its gateways have one hands over, after 2 s, to a follower that reaches more replicas.
That one hears the missing follower, and the usual rule applies. Each such handover raises the count, so the lead does not rotate while a follower is merely down.

**Cost.** Such cuts still stop the shard for about 3 s. The rule does not help if the missing follower and the root's leader are also beyond every better-connected replica.

**Test.** `run_separated_leaders` in the simulation mode `cyclic_cuts`.
