# `plan --extend` put every combiner on the new host, and omitted restarts

**Found by** an independent model-run test of the operator's tools.

**Symptom.** That host's failure stopped all claims. Existing shards kept `restart_required` after every printed step.

**Cause.** The first combiners used only `--hosts`, and the list skipped the shards.

**Fix.** The first combiners also use the gateways' hosts, and the list has the shards before the root.

**Cost.** Adding a shard restarts the existing ones.

**Test.** `test_first_combiners_of_an_extension_get_different_hosts` and `test_extension_by_a_shard_restarts_the_existing_shards`.
