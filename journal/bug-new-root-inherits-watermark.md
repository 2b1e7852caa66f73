# After the loss of every disk, the new cluster refused every sale

**Found by** an independent model-run test of the operator's procedures.

**Symptom.** The procedure for the loss of every disk, followed word for word, created a root that answered every `PUT` with `data_loss`, in 11 of 11 runs.

**Cause.** The empty replicas started while the old gateways still ran. They kept those gateways' watermark after the gateways had restarted, and also sent it down to the new ones. The new root took it for proof of lost commits.

**Fix.** A node keeps only what it has seen in its parents' frames. A child's watermark counts, and travels upwards, only while that child is connected.

**The first fix was incomplete.** It named an order for the restarts, and a second independent test found two ways past it. A restarted combiner relayed the old gateways' watermark, which its parents kept.
Shards that lost their disks before the root learned it from the old root. `init` succeeded in both cases, and also when the only sale had been deleted.
Running nodes pass the watermark on in both directions by design. The procedure now stops every node before it starts any, and `init` refuses while a
reachable node has a watermark (`has_seen_root_commits` in its status) or knows a sale. That change first dropped the second condition, which a node of an earlier release needs.

**Rejected.** Forgetting more of a watermark would weaken the detection of a restored root.

**Cost.** A restarted node forgets what only a gateway that has since failed had told it. The shards' disks remember every block and admin action.

**Test.** `test_init_refuses_empty_disks_until_no_node_remembers_the_root`, `test_init_refuses_beside_a_gateway_of_an_earlier_release_that_knows_a_sale` and `ChildStatusTest.WatermarkCoversOnlyTheConnectedChildren`.
