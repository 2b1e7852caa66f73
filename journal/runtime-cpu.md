# CPU time outside the protocol

## Problem

The on-sale puts 867 processes and the generator on 32 cores with one 32 MiB L3 cache. A gateway handles about
30 claims per wakeup and finds its caches and TLB cold each time. With 200 gateways at 750,000 claims/s, its samples
were 51% kernel (17% `sendto`, 17% `epoll_wait`, 14% `recvfrom`), 24% our code, 13% libc and 10% OpenSSL. No
function of ours had more than 2%.

## Method

Other jobs kept the 32-core AMD EPYC virtual machine at a load average of 70 to 200, and it has no cycle counter.
Alternating runs differed by more than any change. So the variants ran **at the same time**, as separate clusters,
which made equal configurations agree within about 3% in most rounds. Figures are the CPU seconds of all nodes of
a role, one per round. Latencies are provisional. The workloads are:

- A: `sustained-grants` for 4 s with 80 gateways, 4 combiners, 1 shard and 300,000/s. Wakeups dominate.
- B: the same with 200 gateways, 10 combiners, 2 shards and 750,000/s.
- C: `max-rate` with 2 gateways, 2 combiners, 2 shards and 1.5 million/s. Claims dominate.

## Kept

| Change | Workload, role | Without | With |
|-|-|-|-|
| Static OpenSSL and libsodium at a fixed address | A, gateways | 6.1, 6.8, 7.1 | 5.1, 5.7, 6.1 |
| | A, combiners | 2.6, 2.8, 2.9 | 2.4, 2.7, 2.8 |
| | A, resident MB of a gateway | 15.1 | 13.4 |
| The same with LTO and `-fno-plt` | B, gateways | 11.4, 12.5 | 10.0, 10.6 |
| `-O3 -march=x86-64-v2` | C, shards | 11.8, 13.0, 14.6 | 11.3, 12.4, 13.7 |
| | C, gateways | 3.5, 3.5, 4.1 | 3.3, 3.3, 3.7 |
| | A, gateways | 4.1, 5.7, 6.1, 5.5 | 3.7, 5.7, 6.2, 5.7 |
| A resident heap reserve on huge pages | A, shards | 4.5, 3.8, 4.3, 4.3 | 4.2, 3.6, 4.1, 4.1 |
| | A, gateways | 5.6, 5.5, 5.8, 5.7 | 5.3, 5.4, 5.8, 5.8 |
| | A, p50 ms | 16.2, 28.5, 14.0, 14.7 | 15.4, 25.0, 13.0, 13.2 |
| Generator: flush 4 ms and poll 0.5 ms, not 2 and 0.25 | A, generator | 3.1, 3.2, 3.2 | 1.8, 1.9, 1.9 |
| | A, p99 ms | 20.5, 18.3, 18.0 | 23.2, 19.5, 19.3 |

- Static linking explains the whole gain of the combined row, in which a third round overloaded both clusters. The
  likely cause is that 800 processes then share the physical pages of OpenSSL's function tables, which relocation
  otherwise makes private. The price is a rebuild for each OpenSSL update, which `TALLYTREE_STATIC_LINK=OFF`
  declines. The fixed address was [given up later](#address-randomization). libc stays dynamic, because Debian has
  no static ISA-L or prometheus-cpp.
- LTO has no measured gain of its own, but it found two violations of the one-definition rule: `Ledger` and
  `DeliveryTracker` each named two classes in one executable. That is now a link error.
- The heap reserve adds about 1 MB to a gateway, 3 MB to a combiner and 8 MB to a busy shard replica.
- The longer flush interval is set in the scenarios with 3 million attempts/s. It is part of their reported latency.

## Address randomization

A gateway parses bytes from the network in C++, so a fixed address is a poor default. Three builds ran workload A
at the same time, at a load average of 50 to 90. The table has the 7 of 17 rounds in which the second build's p99
was below 70 ms; the shared build ran in the last four of them.

| Build | Gateways, CPU s | Combiners, CPU s | Resident MB of a gateway |
|-|-|-|-|
| Static OpenSSL, fixed address | 3.8, 4.1, 3.5, 4.5, 5.1, 4.0, 4.5 | 1.8, 1.9, 1.7, 2.1, 2.4, 2.0, 2.3 | 13.5 to 14.0 |
| Static OpenSSL, position independent (chosen) | 4.0, 4.0, 4.1, 4.8, 5.4, 4.2, 5.3 | 1.9, 1.8, 1.9, 2.2, 2.5, 2.0, 2.5 | 14.1 |
| Shared OpenSSL, position independent | 5.1, 5.8, 4.6, 5.6 | 2.2, 2.4, 2.1, 2.5 | 15.2 |

Randomization costs a gateway 8% of its CPU time and 0.6 MB, and shared libraries cost 7% and 1.1 MB more. In the 10
overloaded rounds, which had larger batches and fewer wakeups, the first two builds took 18.2 and 17.3 s in total.
So the cost is per wakeup, not per claim.

## No gain

| Option | Workload, role | Without | With |
|-|-|-|-|
| Reno instead of BBR on loopback | B, gateways | 13.6, 13.4, 13.8 | 13.9, 13.7, 13.7 |
| | B, generator | 6.2, 6.5, 6.6 | 6.2, 6.5, 6.5 |
| Code on huge pages (`MADV_COLLAPSE`) | A, gateways | 5.6, 5.5, 5.8, 5.7 | 5.6, 5.4, 5.5, 5.7 |
| Writing replies before reading requests, so that they carry the ACK | A, gateways | 5.6, 5.5, 5.8, 5.7 | 5.5, 5.3, 5.5, 5.6 |
| | A, generator | 3.2, 3.1, 3.3, 3.3 | 3.3, 3.1, 3.4, 3.4 |
| Prefetching the reply ring and the generator's records | A, gateways | 4.1, 5.7, 6.1, 5.5 | 3.7, 5.6, 6.1, 5.7 |
| | C, gateways | 3.5, 3.5, 4.1 | 3.5, 3.5, 4.1 |
| 6 generator threads instead of 12 | 800 gateways, overloaded, generator | 13.7 | 13.8 |

- Separate ACKs were 8% of a gateway's samples, but reordering saved 3% and the generator took half of that.
- Kernel TLS is not compiled into the test kernel (`CONFIG_TLS`).

## Each sync is three disk operations

A 32 KiB direct write with `fdatasync` blocked 2.93 times on average in prewritten space, and 3.00 times when it
extended the file. `O_DSYNC` also gave 2.93, because the disk has no FUA. The profile shows the third operation:
this ext4 has no journal and writes the inode after its modification time changed. Syncing another, clean file
should flush the device without that write, but no standard promises that this makes the log durable, so it was
not tried.

## What remains

- The generator misses its goal of 2.5 cores at 3 million/s: workload A extrapolates to 4.6 cores. About 60% of
  its samples are in `sendto`, which on loopback includes the receiver's TCP processing.
- Waking an idle core is 13% to 24% of a combiner's samples.
- Zeroing new huge pages for the key stores takes 1 core at 800 gateways.
