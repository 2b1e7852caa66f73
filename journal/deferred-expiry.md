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

## Measurements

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
