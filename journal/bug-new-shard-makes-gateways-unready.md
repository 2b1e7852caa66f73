# Adding a shard made every gateway unready

**Found by** an independent model-run test of the operator's procedures.

**Symptom.** Between `init` and the rolling restart, every gateway was unready, `client_port` was closed, and no node was safe to stop.

**Cause.** The root announced each shard that it heard from. The gateways had no path to the new one yet, and so counted as cut off.

**Fix.** The root announces only the shards that sales use, or without any sale those that a new one would.

**Rejected.** The root's configured number of shards is wrong if a root replica crashes during the procedure and restarts with the new file.
A gateway's own number is never updated behind combiners.

**Cost.** A gateway that is cut off from a new shard stays ready until the first sale uses that shard.

**Test.** `test_gateways_stay_ready_while_a_shard_is_added`.
