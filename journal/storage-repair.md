# Repairing a running replica's files

Writes and syncs succeed on a removed file. A shard whose three data directories were removed therefore stayed healthy
and acknowledged 900 more claims, which the next restart lost. Checksums were read only at startup, so flipped bits
accumulated until every replica of a group had one.

## Where the good copy comes from

| Option | One replica damaged | All three damaged | Cost |
|-|-|-|-|
| Exit or restart, and recover from the peers | Repaired, if both peers are up | Every commit behind the damage is lost | A replay, and a snapshot over the network |
| Force a compaction | Repaired once the applied index passes the damage | The same | Writes go on into a log that a restart cannot reach; unapplied entries in a removed segment are lost |
| **Rewrite the store from memory** | Repaired | Repaired | The replica acknowledges nothing for the time of one snapshot write |

Only the last was built. Recovery from the peers was the first plan, since the restart rule exists. It discards the one
copy that is known to be good, and the reported case, three directories removed by one command, would end in
`data_loss`. The peers remain the source for a replica that stops before its repair is durable.

The repair first looked like an ordinary snapshot installation followed by an append. A power cut between the two
would drop the acknowledged entries after the applied index, on all three replicas if they repair at once. The entries
are therefore written first, into a segment that only the new snapshot refers to.

## Detection

- The link count of the open segment misses a renamed directory, so the check compares the inode at the path.
- Checking only that segment misses a removed snapshot or earlier segment, behind which replay never reaches the new
  record. Checking every file costs one `stat` per 8 MiB of log. The writer does that only when the directory's change
  time has moved, so a write costs three more system calls. A removal within the same kernel tick as the previous change
  is found by the check that runs every second.
- `inotify` would deliver the event after the acknowledgement that it should prevent, and has a per-user limit.
- The scrub reads 1 MiB/s in requests of 256 KiB, because 27 replicas can share one disk. A flipped bit in padding or
  in a zero-filled remainder is harmless and is not reported.

## A path that leads to another node's directory

The store created, renamed and removed files by their paths. If the path came to lead to another node's directory, the replica left its `io-error` there, and until the next check a compaction could
remove that node's segments. Every change now goes through the locked descriptor (`openat`, `renameat`, `unlinkat`), and a repair adopts a new directory only after checking its identity
(`ChangesNothingInTheDirectoryOfAnotherNode`).

## Read errors

At first only `EIO` started a repair, and other errors a warning. Linux also returns `ENODATA` for a medium error and `EILSEQ` for an integrity
error, and ext4 and XFS return `EBADMSG` and `EUCLEAN`. Those five now start one (`ScrubRepairsAnUnreadableFile`). It stays a list, because an
error such as `EMFILE` is no evidence of damage.

Under the systemd unit, a replica could not recreate a removed data directory, because only that directory was writable. `StateDirectory` now
names the parent, at the cost that a host's nodes can write each other's directories.
