# A medium error in `identity` ended the replica

**Found by** an independent model-run test of the storage.

**Symptom.** The scrubber requested a repair, and the replica exited.

**Cause.** The repair read the same file again.

**Fix.** A medium or integrity error counts as a corrupted file, which is replaced.

**Test.** `ReadErrorTest.UnreadableIdentityIsReplaced`.
