# `status` reached no node after `plaintext_clients` was set

**Found by** an independent model-run test of the operator's tools.

**Symptom.** The rolling restart could not start.

**Cause.** Commands used the file's protocol, and nodes keep theirs until they restart.

**Fix.** With `plaintext_clients`, a GET whose connection is closed is repeated with TLS. There is no fallback to plaintext, so the opposite change
needs the old file for `status`.

**Cost.** A `sale` command that changes something works only through a gateway that has restarted.

**Test.** `test_status_follows_a_rolling_restart_to_plaintext`.
