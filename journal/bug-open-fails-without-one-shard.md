# `open` and `close` got 503 while one shard had no leader

**Found by** an independent model-run test of the tree, with two replicas of one shard killed.

**Symptom.** Both took effect, but were reported as an unknown outcome.

**Cause.** Their reply is a read, which needs every shard.

**Fix.** A sale that was scheduled at the start of an `open` has opened during the request, with every count at 0. The gateway replies with that reading.

If the read after `close` or another `open` fails, the reply is the sale's settings and state. Only the shards know `gaps`, `unconfirmed` and the counts of holds.

**Rejected.** Reporting a missing shard's seats as unconfirmed would let a later read return a smaller `count`.

**Cost.** That reply takes up to 2 s, and has no counts. It replaces only a 503.

**Test.** `tests/cluster/test_control_without_shard.py`.
