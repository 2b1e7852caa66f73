# Pyramid routing refused claims without an overload

**Found by** an independent model-run test of client histories.

**Symptom.** A quiet gateway refused 9 to 59% of its claims while others were busy. With tree routing, the same load got no refusal.

**Cause.** A child reported its whole demand to each of its parents, and limited all its claims by the quota of one. With two levels of three parents,
the shard saw nine times the demand, and the gateways together used a ninth of its quota.

**Fix.** A child divides its demand among its active parents, and uses the sum of their quotas.

**Cost.** A pyramid's node adds up its parents' quotas at each flush. Tree routing is unchanged.

**Tests.** `PyramidUplinkTest`, and `test_pyramid_admits_the_claims_of_a_quiet_gateway` on real processes.
