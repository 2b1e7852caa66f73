# After the loss of every disk, the new cluster refused every sale

**Found by** an independent model-run test of the operator's procedures.

**Symptom.** The procedure for the loss of every disk, followed word for word, created a root that answered every `PUT` with `data_loss`, in 11 of 11 runs.

**Cause.** The empty replicas started while the old gateways still ran. They kept those gateways' watermark after the gateways had restarted, and also sent it down to the new ones. The new root took it for proof of lost commits.

**Fix.** A node keeps only what it has seen in its parents' frames. A child's watermark counts, and travels upwards, only while that child is connected. The procedure now names the order of the restarts, since a gateway still learns from an old combiner.

**Rejected.** A check in `init` alone would have made the operator restart every replica a second time.

**Cost.** A restarted node forgets what only a gateway that has since failed had told it. The shards' disks remember every block and admin action.

**Test.** `test_init_refuses_empty_disks_until_no_node_knows_a_sale`.
