# `plan` accepts shapes that do not work (open)

**Found by** an independent model-run test of the tree, and by reading [sizing.md](sizing.md).

**Symptom.** With groups of five, 22 shards make idle reads take 680 ms at 50 gateways. For 50 shards `plan` itself predicts 22,413 messages/s at the root, and with 52 no gateway stays ready.
`--cores` also accepts hosts that cannot serve the rate in 1,000 sales.

**Cause.** `get_root_child_rate` is nearly 0 at 22 shards and negative above. `ParentIndex` has 8 bits. The capacity model assumes a few busy sales.

**Fix.** No fix was attempted.

**Test.** The tests named `test_plan_refuses_*` in `tests/cluster/test_known_stalls.py` and `tests/cluster/test_known_api_issues.py`.
