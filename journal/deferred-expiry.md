# Deferred and paced expiry

## Problem

Expiry followed the wall clock. With all gateways down, 20 of 20 entries were offered and expired in 17 s. With one shard down, 17 of 17
offers on other shards expired before an event announced them. A pause stopped no expiry. Large expiries also stalled other sales.

## Options

These were compared by reasoning; only the last was built.

| Option | Result |
|-|-|
| Log each outage as an interval of wall time | A new leader does not know when the old one stopped serving, so it needs checkpoints anyway. One wrong clock defers every hold by its error |
| Restart every hold after an outage | Flapping defers expiry forever |
| Log the service time, from the leader's monotonic clock | Time that is not logged is a deferral, so no leader forgets or repeats one |

A checkpoint follows each 1% of `hold_seconds`. The interval starts at 20 ms in each term and doubles, so a short term still logs half of
its time. The wall clock remains a second condition, which keeps `expires_at` the earliest expiry. Time without the root does not count
either: a lookup needs the root, and a shard cannot learn of a pause without it.

Old log entries keep their own rules (`format2::ExpireClaims`, `format2::ControlCommand`). Otherwise a replay would accept a pause that was refused.

## Counting in retrospect

The first version counted time until it noticed an outage, and 250 ms of a stopped leader. Every detection delay was thus taken from the
customer, and a hold that ended within that delay expired during the outage.

| Option | Result |
|-|-|
| Give back a fixed time for each noticed outage | Not built: it is too late for a hold that has expired, and flapping defers expiry forever |
| Count only between two pieces of evidence, from the idle heartbeats | Not built: expiry is 0.5 s per level late, and a term of 0.5 s can count nothing |
| The same, with heartbeats every 50 ms along one path to a gateway, and a ReadIndex and a Barrier every 50 ms, while timers run | Chosen |

The time outside the outage that a hold of 6 s got, in `cluster_simulation --mode mixed` (the least of seeds 1 to 3,000 before; the most of 1 to 5,000 now):

| Stopped | Least before | Most now; none is below 6 s |
|-|-|-|
| All gateways | 4.52 s | 6.18 s |
| All combiners | 5.03 s | 6.32 s |
| The shard | 5.75 s | 6.70 s |
| The root | 5.81 s | 6.42 s |
| All gateways, for 0.3 s in every 0.8 s or more | 4.80 s | 6.56 s |
| The shard, likewise | 4.99 s | 9.97 s |

## Paced expiry

`tests/cluster/measure_mass_expiry.py`: 30 million holds on 2 shards, with a `waitlist_capacity` of 18 million. One run each on a busy
32-core virtual machine, so these are indications.

| | 0.2.0 | Now |
|-|-|-|
| A claim of another sale during the expiry, p99 | 448 ms | 8 ms |
| The slowest such claim | 1,110 ms | 110 ms |
| Time until all have expired | 11.7 s | 13.0 s |
| Written by one root replica for 109 later claims | 633 MB | 13 MB |

Four changes were measured only together: a paged array replaces the hash map of return times, snapshots share the returns instead of
encoding them, a large block expires in parts, and the root's size estimate includes its transfers. The cause of the remaining 110 ms
was not profiled. A snapshot still encodes a shard's statuses and positions, and the root's returned seats, on the event loop.
