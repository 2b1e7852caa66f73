# Runs on separate machines

## Problem

On one machine, a killed process keeps its page cache, its peers get a reset at once, and the load
generator competes with the cluster for cores. These runs remove all three. Every run is listed.
[docs/separate-machines.md](../docs/separate-machines.md) has the current figures.

## Hardware

Virtual machines with AMD EPYC cores, 4 GiB of memory per core, Debian 12, Linux 7.3, ext4 and BBR.
Their network is a user-space tunnel with an MTU of 60,000 that runs on the machines' own cores. An
idle round trip takes 2 to 4 ms, which is also the shortest available distance between zones. Core
speeds differ by up to a factor of 2 between machines. An `fdatasync` takes under 1 ms. A power loss kills
every process without closing its connections and discards the unsynced writes.

## The runbook (2a024fb)

`docs/operations.md` was followed without reading the source: three 4-core hosts in three zones with DNS
names, 17 nodes under `up --host`, each host with only its `hosts/HOST/` directory, and an operator's
machine. The machines do not run systemd, so the package and its units were not exercised.

| Step | Result |
|-|-|
| `plan`, start, `init`, `status` | As documented; `init` took 0.5 s |
| A sale through `curl` with TLS, a retry at another host, `export`, `gaps` | As documented |
| 4 s at 50,000/s | Granted p50 26.2 ms, p99 39.3 ms |
| Rolling restart of all 17 nodes at 50,000/s | 0 of 1.8 million claims failed, 1,054 retries, p99 47 ms, stall 102 ms, no gap. One read failed, since `load` does not retry reads |
| A host with 3 followers, a combiner and 2 gateways destroyed at 50,000/s | Stall 221 ms, 57 unconfirmed seats, no violation. Its gateways' clients waited for their 2.5 s timeout |
| `plan --move` of its 6 nodes, SIGHUP, start | Healthy 1.4 s after the start, with 2.8 million seats stored |

Two findings:

- While the dead host was silent, commands waited for its gateways again and again: `sale list` took
  4.0 s, the export of 150,000 seats 8.3 s, and `check` of 850,000 seats 46 s.
- `up --host` prints the commands that create a sale before `init` has run, and does not mention `init`.

## Faults (2a024fb)

Three 4-core replica hosts, one per zone, each have a replica of the root and of both shards. Three
4-core hosts each have a combiner and two gateways. An 8-core client machine runs `tallytree load` at
100,000 claims/s and, on a second sale, the black-box recorder of `tests/faults` at 1,000 claims/s with
replays, lookups and leaving clients. Both sales sell out 2 s before the end, and each history goes to
its own checker. Times are in ms; a run with several faults lists each one's stall.

| Run | Granted p50 | p99 | Stall | Peak messages/s |
|-|-|-|-|-|
| No fault | 13.4 | 22.0 | 32 | 9,847 |
| Power loss of each replica host for 2 s | 16.0 | 200 | Both shard leaders 306; followers 38; all three leaders 350 | ≤ 9,847 |
| Power loss of all replica hosts at once, then twice of all six hosts | 17.8 | 2,470 | 1,423; 3,473; 4,038 | 9,447 |
| Each replica host isolated for 3 s | 16.1 | 342 | Both shard leaders 307; all leaders 385 and 429 | 9,546 |
| The same run: a host cut from the combiners only | | | All leaders **609**; one shard leader 378 | |
| The same run: one-way cuts | | | Two leaders cannot send 319; all leaders cannot receive **537** | |
| Each replica host's disk at 20 IOPS for 5 s | 20.8 | 220 | Followers 61 and 79; all leaders **553** | ≤ 9,546 |
| A zone isolated with its gateways for 4 s; another for 8 s, across the sell-out | 17.3 | 2,568 | 273 at the two gateways that were never isolated | ≤ 9,546 |
| Zones 2-4 ms apart, 1% loss each way | 19.6 | 191 | 298 | ≤ 9,546 |
| Zones 30 ms apart | 126 | 146 | 225 | ≤ 9,546 |
| Zones 30 ms apart, 1% loss | 139 | 220 | 455 | ≤ 9,546 |
| The same, with power loss of the host of two leaders, then of all replica hosts. **Invalid** | 187 | 9,856 | 1,065; 11,156 | ≤ 9,546 |
| Power loss of all six hosts with 19 million seats stored. **Invalid** | 2,325 | 10,413 | 11,207 | 9,148 |
| The host of the root leader and a shard leader destroyed | 17.5 | 539 | **669** | 9,421 |

A node's peak counts from its start, hence the upper bounds. In the two invalid runs the generator's
single thread missed its schedule during the retries; their latencies are unreliable, and their
histories are still complete. No run lost or changed an acknowledged seat.

- Bold stalls exceed the target of 500 ms. Each such fault hit the root leader and a shard leader
  together. In the last run the other shard's leader, whose host was healthy, also handed over.
- The gateway hosts lost power about 0.3 s after the replica hosts. The first such run left 700
  unconfirmed seats and the second 192.
- After a power loss, a shard with 9.6 million seats (730 MB of log, a cold cache, two shards on one
  disk) took about 7 s to replay. That is most of the 11 s stalls.
- During the 8 s isolation, 1,253 claims first sent to that zone used up their 5 s retry deadline. The
  isolated gateways answered nothing, and raised the alarm after the partition healed.
- With 1% loss, the stalls are close to TCP's minimum retransmission timeout of 200 ms, and a shard
  changed its leader several times without another fault.

The black-box checker reported violations in three runs, none of them the product's:

| Report | Cause |
|-|-|
| `late_alarm` at the two destroyed gateways in the runbook run | The history had no fault record for them |
| `late_alarm` at every gateway after all hosts lost power | An idle subscriber is never told that its peer lost power. With TCP keepalive on the recorder's sockets it reconnects; the second all-host run passed. Real subscribers need keepalive too |
| `minority_answered` during the zone isolation | The fault record ended 0.4 s after the partition had healed. The same history passes with the times at which the partition was set and removed |
