# `sale export` never completed at 16 Mbit/s

**Found by** an independent model-run test of the operator's tools.

**Symptom.** Each page timed out while its data was arriving.

**Cause.** The 4 s of an attempt included the whole body.

**Fix.** The timeout starts again with each received part of a body.

**Test.** `test_export_outlasts_its_timeout_while_data_arrives`.
