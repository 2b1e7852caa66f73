# `up` restarted nothing without `logs/`, and died of an early SIGHUP

**Found by** an independent model-run test of the operator's tools.

**Symptom.** Nodes stayed down after the directory's removal. A reload right after the start ended the cluster.

**Cause.** The directories were created once, and SIGHUP was blocked only after the start.

**Fix.** Each start of a node creates them. `up` and its nodes start with SIGHUP blocked.

**Test.** `test_node_is_restarted_after_the_logs_are_removed` and `test_reload_during_the_start_is_deferred`.
