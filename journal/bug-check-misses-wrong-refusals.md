# `check` did not verify several refusals, or the seats of an offer

**Found by** a model's reading of the checker, and confirmed by unit tests.

**Symptom.** A history passed although a claim got `closed` in an open sale, `voided` for a key that was not voided, or `expired` for a confirmed one.
The seats in the reply of a lookup or confirmation were not recorded at all.

**Cause.** Those outcomes had no rule, and the checker discarded the export's `voided` column and the sale's state.

**Fix.** Each is compared with the export, and reported as `wrong_status`. `closed` also must not precede a winner's first attempt. A hold's record has a checksum of its
reply's seats, and a difference is `lost_seat`. A void after a release is no longer reported. The time of an `expired` reply is not checked.

**Cost.** A hold's record has 40 bytes instead of 32. History files have version 2, and version 1 is still read.

**Test.** The tests of voided, closed, returned and expired replies and of an offer's seats in `tests/unit/check`.
