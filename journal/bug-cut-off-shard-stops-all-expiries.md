# A shard that no gateway reached stopped the expiries of every shard

**Found by** an independent model-run test of holds, with a root crash while a shard was being added.

**Symptom.** A hold of 2 s on a healthy shard was still `held` after 8 s, although its customer could confirm it through every gateway's own port.

**Cause.** Since [an earlier fix](bug-holds-expire-with-unready-gateways.md), a gateway that was cut off from any shard was no evidence of service for any shard.

**Fix.** Such a gateway reports itself. Its evidence travels in its frames, so it does not reach the shard from which it is cut off.

**Reversed.** If every gateway is cut off from some running shard, a load balancer or `client_port` drops them all, and
[the holds of the other shards expired meanwhile](bug-holds-expire-while-gateways-are-dropped.md), which is worse.

**Test.** None remains. The reversal replaced it with its opposite, `test_hold_loses_no_time_while_every_gateway_is_cut_off_from_another_shard`.
