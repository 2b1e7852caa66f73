# A `plan` change that is killed before its output loses its steps (open)

**Found by** an independent model-run test of the fixes to the operator's tools.

**Symptom.** After a kill between the rename of `cluster.toml` and the first output, repeating `--move` or `--remove` exits with 1, and repeating `--extend` prints no restarts.
A kill before a rename also leaves a temporary file.

**Cause.** `change_plan` computes the steps from the difference to the current `cluster.toml`, and prints them after it has replaced that file.

**Fix.** None was tried. A repetition would need a record of the unfinished change.

**Test.** `test_plan_change_that_is_killed_before_its_output_is_repeatable` is expected to fail.
