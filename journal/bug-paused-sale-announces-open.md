# A paused sale announced that it was open

**Found by** an independent model-run test of event streams.

**Symptom.** If a pause raced the last seat, 90 of 200 streams got `paused`, `open` and then `sold_out`. No seat was granted after the pause had returned.

**Cause.** A paused sale still serves its stored keys. Its last seat seals it, and a sealed sale is reported as `open` until the alarm.

**Fix.** A stream or feed that has announced `paused` keeps that state until the alarm.

**Not covered.** For those at most 700 ms, a read and the reply to the pause still say `open`, with no seat remaining. The root stores no pause of a sealed sale without holds.

**Cost.** A resume between the last seat and the alarm has no event of its own.

**Test.** `HttpApiTest.PausedSaleDoesNotOpenBetweenItsLastSeatAndTheAlarm`.
