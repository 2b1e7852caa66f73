# The documented rollback discarded confirmations

**Found by** an independent model-run test of upgrades and rollbacks.

**Symptom.** Ten holds were confirmed after an upgrade. The rollback was allowed, since no seat had been granted, and all ten seats were then confirmed for other customers.

**Cause.** The condition named only grants. It contradicted the promise that a confirmed seat moves only by an admin's void, because the copies lack every later confirmation.

**Fix.** The upgrade keeps the gateways' ports closed to clients until the operator has checked the cluster, and the copies may be restored only until then.

**Rejected.** Comparing counts or exports before and after misses the void of a key that has no seat.

**Cost.** No rollback after clients have been admitted, even if none has changed anything.

**Test.** None can fail without this change, which is to a procedure alone.
