# A follower without memory for two states cannot catch up (open)

**Found by** an independent model-run test of upgrades.

**Symptom.** A shard that 0.4.0 had filled to its budget was upgraded, and its keys were voided while a follower was down. That follower then ended with `bad_alloc` up to 13 times in 30 s.

**Cause.** By reading: the old keys have no reservation for their voids, so the state grew to about 55% of the limit, and a follower loads a snapshot beside its old state. One allocation can exceed the margin at which it [discards a partial snapshot](bug-concurrent-snapshots-exceed-host-memory.md).

**Fix.** None was built.

**Rejected.** Discarding the snapshot at `bad_alloc` ends the restarts, but the follower then never catches up. Dropping the old state first would fit, but a replica needs it to lead, to compact and to repair its disk, so each of those would need a mode without a state. Deleting the follower's data by itself would use up the one disk that a group may lose.

**Cost.** The group has one copy fewer until an operator empties that directory.

**Test.** `test_follower_with_memory_for_one_copy_of_the_state_catches_up`, which is expected to fail.
