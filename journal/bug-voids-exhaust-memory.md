# Voids exhausted a shard's memory

**Found by** an independent model-run test of storage and memory limits.

**Symptom.** Under a limit of 640 MiB, voiding 1.5 million stored keys ended two replicas.

**Cause.** A void took about 210 bytes with a key of 36 bytes, in two trees and a hash set, and was never refused.

**Fix.** The void of a stored key is 14 bytes: its first ledger index, its quantity and the time. Each key [reserves](bug-offers-exhaust-memory.md) 16 bytes for it, so a whole event can be
cancelled at the budget. With 500,000 holds and 500,000 positions, `memory_used_bytes` was 177 MiB before every key was voided in random order, and 168 MiB afterwards.

The void of a key that never claimed stores a new key, and no reservation can cover those. It is also how a client fences a claim that got `memory_full`. At the budget, a shard
therefore accepts such voids until they take 4 MiB, and then answers `memory_full`.
The earlier promise that a full shard serves every void cannot hold: a void must be remembered until its sale is deleted, and a client can send any number of distinct keys.
The limit of 100,000 for each sale does not bind an admin, and in 10,000 sales it allows clients a billion.
A shard that accepts them all exceeds any memory, and one that forgets one can grant that key a seat.

**Cost.** A budget admits 22% fewer keys of 36 bytes. In a sale with voids, a claim searches the key index twice.

**Tests.** `test_voids_of_admitted_keys_fit_into_memory` in `tests/cluster/test_replica_memory.py`, and `test_voids_of_unknown_keys_end_at_the_budget` in `test_ledger_memory.py`.
