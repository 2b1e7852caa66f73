# `open` and `close` got 503 while one shard had no leader

**Found by** an independent model-run test of the tree, with two replicas of one shard killed.

**Symptom.** Both took effect, but were reported as an unknown outcome.

**Cause.** Their reply is a read, which needs every shard.

**Fix.** A sale that was scheduled at the start of an `open` has opened during the request, with every count at 0. The gateway replies with that reading.

**Not fixed.** The reply of `close` must have `gaps`, `unconfirmed` and the counts of holds, which only the shards know. Reporting a missing shard's seats as unconfirmed would let
a later read return a smaller `count`, and omitting the fields would break the reply's schema. `close` therefore still gets 503, as does `open` of a sale that has already opened. That is a known issue, with an expected failure.

**Cost.** None.

**Test.** `tests/cluster/test_control_without_shard.py`.
