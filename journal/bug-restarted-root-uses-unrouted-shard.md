# A restarted root created sales on a shard that no gateway reached

**Found by** an independent model-run test of holds, with a root crash while a shard was being added.

**Symptom.** Half of a new sale's claims got 503, and every gateway was unready. Without combiners, `--safe-to-stop` then approved no gateway.

**Cause.** A root leader created sales with its configured `shard_count`. Only the order of the rolling restart kept that from exceeding the gateways' number.

**Fix.** Each upward frame has its sender's `shard_count`, and a new sale gets the lowest of those of the root and its connected children.

**Rejected.** Ignoring unconfigured shards in the readiness check would keep a gateway ready that refuses a part of the new sale's claims. Asking only the gateway that creates the sale misses the others during their rolling restart.

**Cost.** One byte per frame.

**Test.** `test_gateways_stay_ready_after_a_root_crash_while_a_shard_is_added`. A test of holds used this bug as its setup. It now restarts the gateways with the earlier configuration, and has become
`test_hold_loses_no_time_while_every_gateway_is_cut_off_from_another_shard`.
