# Exporting and checking many sales

## Problem

`check` took up to 265 s for 1,000 sales with 9 million returned seats, longer than the load that it checked. The goal was a tenth of that.

The profile had no hot spot, and `check` used under half a core for a tour. It worked on 8 sales at a time through one gateway, which collects only 512 KiB of pages at once.
Each sale took five requests in series, each on a new TLS connection. Each row went from JSON to a document, to CSV text, and from that text to the checker's row.

## Changes

The cluster of 6 gateways and 3 shards shared six cores with `check`, and compilers took 30 to 45% of those. Times are seconds of wall time, with the client's CPU time in parentheses.

| | A tour: 2 million seats, 1.7 million positions | 4 million returned seats | 9 million returned seats |
|-|-|-|-|
| 0.5.0 | 54 (24), 44 (25) | 30 (22), 31 (21) | 38 (41) |
| Rounds over all sales, in pipelines through all gateways; pages parsed straight into rows | 9.3 (6.1) | 6.3 (5.9) | |
| Also, the checker's passes run per sale on all cores | 8.2 (6.3) | 5.2 (5.5) | 11.3 (15), 9.7 (13), 12.0 (15) |

The second row's three changes were not timed separately. With the same pipelines, creating 10,000 sales takes under 1.6 s, where 16,667 requests had taken 20 s. Closing and deleting them takes 2.2 s.

That is 3 to 6 times faster under equal conditions, so **the goal is not shown to be met.** The run of 265 s was not reproduced: 0.5.0 needed only 38 s here for as many seats.
A second attempt, with 264 gateways and 6 shards on the six cores and 3 million returned seats, took 19.9 s with 0.5.0, and 4.2 and 3.8 s now.
At full size on separate machines, a tour's 18 million attempts now take 8 to 14 s ([the runs](where-the-time-goes.md)); 0.5.0 was not timed there.

## What stands in the way

The cores are now full, and the nodes use more CPU time than `check` does. The client's profile is flat: 26% kernel, 7% decryption, about 25% JSON and about 20% the checker's cache misses.
A row is about 230 bytes of JSON, so only a more compact page format would lower all but the last.

| Not done | Why |
|-|-|
| A binary page format | A second format of a public route, for one tool |
| Checking a sample of the sales | A weaker check |
| A pool of open connections in the operators' client | A pipeline already has one handshake per 16 pages or 64 other requests, and has no idle connections to go stale |
