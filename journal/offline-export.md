# Exporting without a quorum

## The problem

With two of three regions gone, the surviving replicas have nearly every seat on disk, but an export needs a ReadIndex in each group and gets 503.

## Options

| Option | Result |
|-|-|
| Force a survivor to lead alone | It writes to the only copy, and diverges from the lost replicas if they return |
| Stale reads from running followers | A new path through every level, and no use once the nodes cannot start |
| Copy the state into a cluster in one process | Several times the memory, and loss detection would stop the very sales that are needed |
| **Replay into the state machines, and answer the export's GET requests in memory** | Chosen. Recovery is split into a scan and its repairs, and the gateway's page collector takes an interface. The export's code is unchanged, and every old format works because the replicas read it |

## What is certain

A stored commit index lags, so the committed prefix alone would omit acknowledged seats even after a clean stop. The export therefore applies the whole of the most recent log.
An entry is also known to be committed if a majority of the directories accepted it in its own term. For the rest, the export hashes each row before and after, and names those that differ.
That needs no knowledge of the operations, at the cost of two more scans.

The root may have a block that the shard has not logged. It is applied if the key checksum in the root's report matches, as a shard leader does. Offers that only the root has are counted instead, because their time comes from the shard's clock.

A minority cannot prove that it is complete, so it always warns. Its rows keep their normal statuses unless another group's log proves a gap: otherwise the usual case, a survivor that has everything, would differ from the online export.

## Results

2 million seats in two shards, on three cores of a busy machine, one run each. The files were identical.

| Source | Time | Peak memory |
|-|-|-|
| Gateways | 1.7 s | Not measured |
| All nine directories | 1.5 s | 229 MB |
| One directory of each group | 2.2 s | 257 MB |
