# A change of ports blocked the rolling restart

**Found by** an independent model-run test of the operator's procedures.

**Symptom.** After a change of every replica's `http_port`, `status` reached none, so none was safe to stop. After a change of `peer_port`, a restarted replica could not reach the others.

**Cause.** Commands and peers used a node's new ports at once, and the node itself only after its restart.

**Fix.** On SIGHUP a node also listens on its changed `http_port` and `peer_port`, and releases them if the change is reverted. A port that is in use is a reload error,
which blocks `--safe-to-stop`, since the restart would fail too. Nodes of one host therefore cannot exchange ports in one step.

**Cost.** Up to two more listeners until the restart.

**Test.** `tests/cluster/test_port_change.py`.
