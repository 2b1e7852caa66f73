# A closed standard stream corrupted an export

**Found by** an independent model-run test of the operator's tools.

**Symptom.** With `2>&-`, the summary was written into the `-o` file. `sale list >/dev/full` exited with 0.

**Cause.** The file became descriptor 2, and nothing checked the last flush.

**Fix.** The program opens `/dev/null` for closed standard descriptors, and exits with 1 if standard output has failed.

**Test.** `test_closed_standard_error_does_not_reach_an_export` and `test_lost_output_fails_the_command`.
