# The upgrade's steps let waitlist entries expire

**Found by** an independent model-run test of upgrades.

**Symptom.** A sale had no open hold or offer, but its first waiting entry had one of its two seats. While the ports were closed for the upgrade, that entry got a partial offer, which expired. So did the next entries' offers.

**Cause.** The first step paused only sales with open holds or offers. A partial offer starts by itself, and in 0.2.0 an incomplete entry waits for ever.

**Fix.** The step pauses every sale with `hold_seconds`. 0.2.0 cannot pause a sold-out sale, so that upgrade pauses them as soon as the new release has started.

**Cost.** None.

**Test.** None in the project, since only a procedure changed.
