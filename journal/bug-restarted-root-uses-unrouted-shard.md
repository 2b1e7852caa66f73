# A restarted root creates sales on a shard that no gateway reaches (open)

**Found by** an independent model-run test of holds, with a root crash while a shard was being added.

**Symptom.** Half of a new sale's claims get 503, and every gateway is unready. Without combiners, `--safe-to-stop` then approves no gateway.
Restarting the gateways and combiners with the new `cluster.toml` gives them the missing path.

**Cause.** A root leader creates sales with its configured `shard_count`. Only the order of the rolling restart keeps that from exceeding the gateways' number.

**Not fixed.** The root would have to learn which shards its children reach, which changes the wire format. Ignoring unconfigured shards in the
readiness check would keep a gateway ready that refuses a part of the new sale's claims.

**Test.** `test_gateways_stay_ready_after_a_root_crash_while_a_shard_is_added`, expected to fail.
