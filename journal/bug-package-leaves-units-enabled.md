# Removing the package left its units enabled

**Found by** an independent model-run review of `deploy/`.

**Symptom.** A later installation started old nodes at boot. A replica could also start before its own volume was mounted.

**Cause.** There was no `postrm` and no `RequiresMountsFor`.

**Fix.** Both were added. One finding of the same review stays open, and is in the README: the nodes of a host share one account and a writable
parent directory, which the repair of a removed directory needs.

**Test.** `test_package_removal_disables_its_units`. The mount dependency has no test.
