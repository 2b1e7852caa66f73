# `--safe-to-stop` approved a combiner whose backup was cut off from a shard

**Found by** an independent model-run test of the fixes to the operator's tools.

**Symptom.** After the approved stop, every claim got 503.

**Cause.** The check asked only whether the backup was ready, and a combiner stays ready without a shard.

**Fix.** Each child needs another parent with one chain of ready, connected combiners to every ready replica that the candidate reaches.

**Failed attempt.** The first fix assumed that an unready candidate reaches nothing, although it still forwards claims. An independent model-run test of the last fixes found that.

**Cost.** A stop is refused until the backup has reconnected to a restarted replica.

**Test.** `test_combiner_may_not_stop_while_its_backup_is_cut_off_from_a_shard` and `ClusterHealthTest.BackupOfACombinerNeedsAPathToItsReplicasOnEveryLevel`.
