# A root failover to a slow disk delays the alarm (open)

**Found by** an independent model-run test of double faults, in [4 of 317](unexplained-observations.md).

**Symptom.** The alarm came after 2.04 to 2.21 s.

**Cause.** The root's leader failed, and its successor's syncs took about 600 ms. The alarm needs several commits.

**Fix.** [For syncs of up to 600 ms](alarm-bound.md).

**Test.** None.
