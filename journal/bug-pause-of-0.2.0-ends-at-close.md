# A pause from 0.2.0 ended at the close

**Found by** an independent model-run test of request histories across an upgrade.

**Symptom.** A sale with holds that 0.2.0 had paused read as `paused` with a null `paused_at`. After `close`, its holds expired without a `resume`.

**Cause.** A pause of disk format 2 sets only the state, which the close and the last seat replace.

**Fix.** A new root leader logs an ordinary pause for each such sale, before its first cut, schedule or admin command. Old logs replay as before, and no format changed.
`paused_at` is then the time of the upgrade. The first attempt let reads pass that command, so the first read could still lack `paused_at`. They now wait for it.

**Cost.** One command for each such sale, once.

**Test.** `test_pause_of_0_2_0_outlasts_the_close`, on data directories that 0.2.0 wrote.
