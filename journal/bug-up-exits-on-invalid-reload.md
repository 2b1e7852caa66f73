# An invalid reload ended up and its nodes

**Found by** an independent model-run test of the operator's procedures.

**Symptom.** After its terminal had closed, `up` aborted on a misspelled setting, and every node of the host ended with it.

**Cause.** `fmt::print` throws if the write fails, and so did the handler that reported that exception.

**Fix.** All output of `up`, and the last error of any command, ignores a failed write. Any exception from loading the file keeps the old nodes.

**Cost.** None.

**Test.** `test_invalid_reload_stops_no_node_once_the_output_has_failed`.
