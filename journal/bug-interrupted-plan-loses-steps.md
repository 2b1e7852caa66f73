# A `plan` change that was killed before its output lost its steps

**Found by** an independent model-run test of the fixes to the operator's tools.

**Symptom.** After a kill between the rename of `cluster.toml` and the first output, repeating `--move` or `--remove` exits with 1, and repeating `--extend` prints no restarts.
A kill before a rename also leaves a temporary file.

**Cause.** `change_plan` computes the steps from the difference to the current `cluster.toml`, and prints them after it has replaced that file.

**Fix.** The file `change-incomplete` holds the previous `cluster.toml` until the steps are flushed to standard output. The next change first prints the steps from that
file to the current one, and then does its own work, so a repeated `--move` or `--remove` still ends with its error. Temporary files have the extension `.tallytree-tmp`,
and each command that writes `hosts/` removes them there and in `secrets/`.

**Cost.** Three more syncs for each change.

**Test.** `test_plan_change_that_is_killed_before_its_output_is_repeatable` and `test_interrupted_command_can_be_repeated`.
