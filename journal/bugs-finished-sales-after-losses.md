# Finished and deleted sales after a loss of commits

**Found by** [an independent model-run check](independent-check-format-6.md). The rules for a loss assumed that a finished sale no longer changes. It does: a retry receives a gap,
holds expire and are paused, and the sale is deleted. `FinishedSaleLossTest` has a test for each row, which failed before its fix.

| Symptom | Cause | Fix |
|-|-|-|
| `count` fell after a shard's majority loss | Only the unfinished sales stopped | Every sale of that shard stops |
| The same after old copies of a shard that look valid | The root knew nothing of a revoked gap | `MarkChange` precedes each `RevokeGap`, so the root records it like a void. The grant does not wait for that |
| A closed sale with holds forgot a pause, and its holds could expire | A root's loss stopped only the unfinished sales | It also stops those with holds |
| A control of a finished sale got `unavailable` for good | The gateway named a version that the root had lost, and repeated the request after each conflict | After a loss, the root's leader lowers such a version to its own |
| A deleted sale returned to the feed as `failed`, with a second alarm | The restored root gave the sale a version above that of its deletion | No directory replaces a deletion. A gateway that has compacted it recognizes the sale by its id, which is a version that it has passed |
| A gateway that had missed such a deletion could not read the sale | The shard, which had seen it, never reported | The shard sends a `LossReport`, and the sale stops |

Tours had the faults of the fourth and fifth row too. A root's loss now stops every tour, which gives it a new version, and no directory replaces a tour's deletion.

## Rejected

- **Keeping a finished sale after a shard's majority loss if all its surviving seats are acknowledged.** No receipt can then be lost, but a void can, and a large sale nearly always has a gap.
- **Publishing every finished sale again after a root's loss.** That gives the gateways the root's versions, but also undoes an alarm or a stop that they have seen.
- **Letting `RevokeGap` itself count as a change.** A replica that replays an old log would then know changes that one with a snapshot lacks, and its successor would report a false loss.

## Cost

A shard's majority loss now stops sales that ended long ago, even if the surviving replica has all their commits. Their export still works. A revocation takes 9 more bytes in the log, and a report to the root.
