# `holds_paused` showed a close before the alarm

**Found by** an independent model-run test of recorded event streams, which saw it twice.

**Symptom.** A stream got `holds_paused` with the state `closed` before `sold_out`.

**Cause.** The [state events](bug-close-before-alarm.md) hold a close back until the alarm, but this event took its state from the record.

**Fix.** It uses the announced state, as the live feed already did.

**Cost.** None.

**Test.** `HttpApiTest.PauseOfHoldsShowsNoCloseBeforeTheAlarm`.
