# Holds expired while load balancers dropped every gateway

**Found by** a model-run review of [an earlier fix](bug-cut-off-shard-stops-all-expiries.md).

**Symptom.** Every gateway was cut off from one shard, and so was unready. `client_port` closed and load balancers had no gateway left,
but the holds of the other shards expired on time.

**Cause.** A gateway's evidence of service and its readiness had different conditions. The evidence ignored a cut from a shard.

**Fix.** A gateway is evidence only while it is ready. This reverses the earlier fix. That one's trigger, [a shard without a route](bug-restarted-root-uses-unrouted-shard.md),
no longer occurs. A gateway cannot know whether its clients use its own port or a load balancer, and a late expiry loses nothing.

**Rejected,** by reasoning. Counting the time as degraded lets a hold expire after twice its time. Staying ready while no gateway reaches the shard does not
help if each half of the gateways is cut off from another shard.

**Cost.** While no gateway is ready, holds last longer, even those that a gateway's own port could confirm. A shard's leader that has also lost the root
does not hand over to search for it in that time.

**Test.** `test_hold_loses_no_time_while_every_gateway_is_cut_off_from_another_shard`, which also requires the expiry once one gateway is ready.
