# A refused release took away a later hold

**Found by** an independent model-run check of client histories, with a combiner paused for 2 s.

**Symptom.** A release got `no_seat` through the second combiner, and the key then got a hold. When the first combiner continued, its copy released that
hold: 20 of 20 keys.

**Cause.** A failover resends a request without recalling the first copy. Claims and confirmations name the state that they apply to; a release did not.

**Fix.** A release is first sent as a probe, which changes nothing. A shard answers `kVersionConflict` if the key has a seat or a position, and only a
gateway that still waits for that answer sends the release itself. A key stays served, so no release can get `no_seat` once an effective copy exists. The probe also
covers `no_holds` before an edit enables holds. A resent void that gets `too_many_voids` is reported as unknown.

**Rejected.** Reporting `no_seat` as unknown for a resent release fails when the client retries: the retry gets `no_seat`, and the first copy is still pending.
A lookup as the probe needs the root, without which releases must continue.

**Cost.** One more round trip to the shard, without a commit, and a gateway task for each released key. A release of an unknown key no longer writes to the log.

**Test.** The simulator's `check_stale_copies` and its hold checker, for which a release that got `no_seat` is no cause; the mutation `stale_release_applied`.
`RequestLaneTest` for the void.
