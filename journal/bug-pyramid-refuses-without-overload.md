# Pyramid routing refuses claims without an overload (open)

**Found by** an independent model-run test of client histories.

**Symptom.** A quiet gateway refuses 9 to 59% of its claims while others are busy. With tree routing, the same load gets no refusal.

**Cause.** `UpwardSender::encode_demands` reports a child's whole demand to each of its parents, so it counts once for each.

**Fix.** No fix was attempted.

**Test.** `test_pyramid_admits_the_claims_of_a_quiet_gateway` in `tests/cluster/test_known_api_issues.py`.
