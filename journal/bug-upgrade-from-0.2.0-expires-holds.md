# The upgrade from 0.2.0 expired holds and offers

**Found by** an independent model-run test of the upgrade procedure.

**Symptom.** Step 1 could not pause a sold-out sale. Behind the closed ports of steps 3 to 5, its 4 holds and 4 positions expired. After a rollback, 0.2.0 also expired the holds of a paused sale.

**Cause.** The procedure assumed the pause of 0.3.0.

**Fix.** With 0.2.0, step 1 waits until no hold or offer is open. That release cannot be changed, and the new one cannot tell closed ports from idle customers.

**Rejected.** Pausing directly after step 3 covers the upgrade, but not its rollback.

**Cost.** An upgrade from 0.2.0 waits for up to `hold_seconds` after the last offer.

**Test.** None: only the procedure has changed.
