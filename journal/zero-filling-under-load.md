# Zero-filling under load

## Problem

At 3.5 million grants/s on three shards, the granted p50 was 23 ms for 0.65 s and 33 ms from then on. That is when the 32 MiB of prewritten log ran out. A log that grew faster than 16 MiB/s
[got no zeros](log-storage.md#fewer-bytes-per-claim), a rule from one machine whose 15 replicas share an ext4 without a journal.

On separate machines, ext4 has a journal, and a sync into allocated but unwritten space also commits that. Three machines, `O_DIRECT` and `fdatasync`, p50 in ms:

| Writers; record | Prewritten | Only allocated |
|-|-|-|
| One; 16 KiB | 0.24 to 0.32 | 0.72 to 1.00 |
| Three; 16 KiB | 0.34 to 0.41 | 1.34 to 1.96 |
| Three; 256 KiB | 0.41 to 0.44 | 1.62 to 1.70 |

`O_DSYNC` took 0.27 to 0.28 ms in the first cell, so it gains nothing. Those disks write 1.7 GB/s.

## Options

| Option | Result |
|-|-|
| A larger reserve | Not built. It costs every replica disk space, fills at 4 MiB/s, and still ends |
| Fill while the writer's syncs stay below 1.5 ms | Not built. On 5 of 12 machines of one set they took about that or longer even with zeros, and those need them most |
| Compare the syncs in both kinds of space | Not built. It must keep writing to the slower kind, and one log cannot see what its zeros cost the others |
| **Fill within a third of the disk's time, divided among the host's replicas, and skip segments once the writer has overtaken that** | Chosen. It replaces the fixed rate and its measurement |

After each failure, twice as many segments are skipped, up to 16. A throttled or shared disk thus wastes about a sixteenth of that third. With 15 replicas on a host, the rule gives up at about the former rate.

## Gain

The tour on 8 shards, with a switch that always fills, in the order without, with, without, with. The runs also differed in other switches, and the shards' machines lost up to 53% to the hypervisor.

| ms | Without | With |
|-|-|-|
| Granted p50 | 86, 64 | 54, 60 |
| The two commits of the shard | 17.4, 18.2 | 14.8, 18.8 |

**That does not show a gain beyond the noise;** the table of syncs is the evidence. The chosen rule was not timed alone. In the first run with it, 3 million grants/s for 25 s had no step in their latency when the reserve ended.
