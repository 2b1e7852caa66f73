# An interrupted `secrets` or `plan` command could not be repeated

**Found by** an independent model-run test of the operator's tools.

**Symptom.** The second run was refused, and the hosts kept a revoked token.

**Cause.** The file that the precondition reads was written before `hosts/`.

**Fix.** `plan` writes `cluster.toml` last, and marks a new plan as incomplete until then. `add-token` and `revoke-token` complete a change that a
host lacks.

**Test.** `test_interrupted_command_can_be_repeated`.
