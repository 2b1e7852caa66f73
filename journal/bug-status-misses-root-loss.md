# `status` was healthy after the root had lost commits

**Found by** an independent model-run test of the operator's tools.

**Symptom.** Every creation got `data_loss`, and no alert fired.

**Cause.** Only failed sales were reported, and the restored root knew none.

**Fix.** Root replicas export `lost_commits`, which `status`, the dashboard and `TallytreeDataLoss` use.

**Test.** `test_root_that_has_lost_its_only_sale_is_unhealthy`.
