# Repeated creations kept a pause from succeeding

**Found by** an independent model-run test of the fence of admin requests.

**Symptom.** With six clients repeating a sale's `PUT`, `sale pause` failed after 15 s. [That fence](bug-expired-resume-undoes-pause.md) had introduced this.

**Cause.** Every accepted request raised the sale's version. One that changes nothing needs no current version, so it always overtook the pause.

**Fix.** The root remembers the version before such repetitions, and `open`, `pause`, `resume` and `close` need only that. None of them undoes a setting.
An edit or a deletion still competes with a loop of `PUT`, which it would undo.

**Rejected.** Raising the version only for a repetition with the current version still raises it once per round trip.

**Cost.** One more byte for each sale in the root's snapshot, and eight more after a repetition.

**Test.** `test_repeated_settings_fence_edits_but_no_pause`.
