# Benchmark runs of 0.4.0

These runs compare 1d14f83, from before the bug fixes of 0.4.0, with d259cf0 and b674b47. The fixes were **measured only together**, so no difference can be
attributed to one of them. Those that may cost are one `poll` before each write with seats, a third lane per shard, the second round trip of a release,
a commit every 100 ms while holds run, the libraries' limits on attempts in flight, and the gateway's overload handling.

## Results

- `on-sale`, `on-sale-peak` and `low-rate` have the same granted latency and CPU time, within the spread of three runs. The busiest node exchanges 2 to 4% more messages in the first two.
- The Go library's median throughput is unchanged.
- With 10% releases, `compact-holds` takes 4 to 6% more CPU time per grant. Without releases it takes the same.
- **The tail of confirmations and releases is worse near saturation.** Their p99 exceeded 500 ms in 7 of 18 runs with the fixes, and in 1 of 18 without. We did not trace it.
- The granted p99 of `compact-holds` was worse in all three runs of d259cf0. Six runs of b674b47 on another machine did not repeat that. They differ in both commit and machine, so they do not show why.
- Every history passed its check, with no election and no unexpected exit. Requests failed in one run, of d259cf0.

## Method

Each comparison ran on a separate 32-core virtual machine (AMD EPYC) that ran nothing else. Both commits were built with `./run build`. They alternated, the older first, without
a warm-up, and each run executed these in order. Each commit used its own generator and checker. Between 1d14f83 and d259cf0, only their reply parser and alarm check differ.

```sh
bench/run on-sale
bench/run on-sale-peak
bench/run low-rate
bench/run compact-holds --set phase.1.seconds=4
bench/run compact-holds --set phase.1.seconds=4 --set checkout.release_fraction=0.1

# Against `tallytree up --gateways 3 --shards 4` on the same machine, without client TLS:
tallytree sale create load --capacity 50000000
build/clients/tallytree-load -sale load -concurrency 10000 -duration 5s \
  -gateways http://127.0.0.1:7400,http://127.0.0.1:7402,http://127.0.0.1:7404
```

The checker of `tallytree-load` changed between the commits, so the program of d259cf0 was built with each commit's library.

Every run is listed, in order. Times are in ms, † marks an invalid run, and *checkout* means confirmations and releases. CPU time is that of all nodes.
Steal time is the average of a whole load, so it can hide a burst during the 0.67 s in which the seats of `on-sale` last.

## Commit d259cf0

| `on-sale`: 800 gateways, 40.4 million attempts | 1d14f83 | d259cf0 |
|-|-|-|
| Granted p50 | 32.4, 17.9, 17.1 | 18.3, 20.7, 18.1 |
| Granted p99 | 61.9, 30.4, 29.9 | 31.6, 36.6, 28.9 |
| Sold-out p99 | 20.0, 10.3, 9.5 | 11.9, 12.1, 11.5 |
| Stall | 107, 79, 70 | 109, 170, 82 |
| Alarm | 120, 49, 52 | 66, 132, 52 |
| Answers at the peak, million/s | 3.03, 3.03, 3.02 | 3.03, 3.03, 3.03 |
| Goodput of the whole load, thousand/s | 327, 326, 326 | 326, 326, 326 |
| CPU per attempt, µs | 21.7, 20.7, 20.5 | 21.0, 19.5, 19.8 |
| Busiest node, messages/s | 10,970; 12,756; 12,592 | 12,865; 12,693; 12,814 |
| Steal time, % | 1.2, 0.2, 0.2 | 0.2, 0.1, 0.1 |

The first run of 1d14f83 had the most steal time, and flatters the fixes. Against the other two, their sold-out p99 is about 2 ms higher and their stall is longer.

| `on-sale-peak` | 1d14f83 | d259cf0 |
|-|-|-|
| Granted p50 | 26.2, 22.5, 17.2 | 21.3, 16.8, 16.8 |
| Granted p99 | 45.7, 42.6, 32.4 | 36.4, 29.6, 31.1 |
| Sold-out p99 | 32.6, 28.3, 21.3 | 30.2, 23.5, 23.4 |
| Stall | 102, 104, 130 | 127, 71, 103 |
| Alarm | 101, 59, 42 | 54, 47, 75 |
| Goodput, million/s | 3.06, 3.06, 3.05 | 3.05, 3.05, 3.05 |
| CPU per attempt, µs | 6.31, 6.11, 5.79 | 6.23, 5.86, 5.73 |
| Busiest node, messages/s | 12,245; 12,656; 12,493 | 13,266; 13,031; 12,675 |
| Steal time, % | 0.8, 0.5, 0.0 | 0.2, 0.0, 0.0 |

The latency follows the steal time, so the lower p99 is no gain.

| `low-rate`: about 2,000 claims | 1d14f83 | d259cf0 |
|-|-|-|
| Granted p50 | 1.89, 1.99, 1.77 | 1.92, 1.66, 1.77 |
| Granted p99 | 3.46, 3.46, 3.34 | 3.41, 3.02, 3.12 |
| Stall | 6.1, 5.8, 8.3 | 7.7, 4.5, 5.6 |
| Goodput per second | 96, 100, 100 | 99, 102, 99 |
| CPU per grant, ms | 4.88, 5.03, 4.49 | 4.87, 4.12, 4.50 |
| Busiest node, messages/s | 1,468; 1,506; 1,542 | 1,529; 1,573; 1,532 |
| Steal time, % | 0.0, 0.0, 0.0 | 0.0, 0.0, 0.0 |

| `compact-holds` | 1d14f83 | d259cf0 |
|-|-|-|
| Granted p50 | 21†, 12, 14 | 12, 12, 149 |
| Granted p99 | 169†, 361, 156 | 419; 551; 2,055 |
| Checkout p50 | 20†, 12, 15 | 13, 13, 41 |
| Checkout p99 | 155†, 175, 98 | 1,134; 1,242; 266 |
| Stall | 192†, 459, 212 | 490; 602; 3,175 |
| Retries of claims | 0, 0, 0 | 0; 0; 2,087,356 |
| Goodput, million/s | 3.02, 2.88, 3.01 | 2.99, 2.83, 2.75 |
| CPU per grant, µs | 4.46, 4.46, 4.25 | 4.50, 4.29, 4.27 |
| Busiest node, messages/s | 9,053; 9,604; 9,695 | 9,481; 9,728; 8,645 |
| Steal time, % | 0.4, 0.3, 0.1 | 0.1, 0.1, 0.0 |

| `compact-holds` with 10% releases | 1d14f83 | d259cf0 |
|-|-|-|
| Granted p50 | 14†, 205, 23† | 16†, 205, 13† |
| Granted p99 | 115†; 1,845; 384† | 182†; 2,648; 109† |
| Checkout p50 | 15†, 188, 23† | 27†, 223, 15† |
| Checkout p99 | 124†; 1,113; 204† | 549†, 574, 175† |
| Stall | 193†; 3,497; 408† | 220†, infinite, 124† |
| Retries of claims | 0; 1,787,825; 0 | 0; 2,935,010; 0 |
| Goodput, million/s | 3.00, 2.73, 2.94 | 3.06, 2.63, 2.92 |
| CPU per grant, µs | 4.72, 5.08, 4.73 | 5.01, 5.16, 4.65 |
| Busiest node, messages/s | 9,362; 8,540; 9,365 | 9,321; 8,902; 9,447 |
| Steal time, % | 0.3, 0.2, 0.2 | 0.1, 0.0, 0.1 |

Both commits were overloaded in their second run. In that of d259cf0, 607 of 12 million claims and 5,250 checkout requests failed.

| Go library, 10,000 concurrent calls | 1d14f83 | d259cf0 |
|-|-|-|
| Thousand claims/s | 892, 856, 847 | 853, 843, 879 |
| p50 | 9.1, 9.4, 9.5 | 9.5, 9.4, 9.4 |
| p99 | 30.0, 31.5, 31.5 | 32.2, 31.5, 30.6 |
| Slowest claim | 89, 94, 94 | 60, 78, 45 |
| Client CPU per claim, µs | 11.8, 12.4, 12.3 | 12.4, 13.0, 12.1 |
| Steal time, % | 0.1, 0.3, 0.4 | 0.1, 0.2, 0.1 |

## Commit b674b47

The two variants of `compact-holds` were repeated six times on another machine of the same kind. This commit has further fixes, among them one of the gateway's backpressure
and one of the libraries' limits; the other loads were not repeated with it. No request failed.

| `compact-holds` | 1d14f83 | b674b47 |
|-|-|-|
| Granted p50 | 14†, 15†, 18, 13, 13, 57 | 15, 12, 14, 17, 34, 18 |
| Granted p99 | 540†, 133†, 47, 155, 211, 165 | 390, 58, 71, 113, 175, 231 |
| Checkout p50 | 14†, 16†, 17, 14, 14, 49 | 15, 14, 14, 18, 28, 19 |
| Checkout p99 | 283†, 120†, 41, 79, 86, 158 | 1,009; 39; 157; 192; 106; 528 |
| Stall | 572†, 172†, 58, 245, 268, 176 | 502, 70, 86, 125, 187, 302 |
| Retries of claims | None | 73,820 in the first run |
| Goodput, million/s | 2.93, 2.99, 2.97, 2.99, 2.94, 3.00 | 2.78, 2.98, 3.00, 3.00, 2.87, 2.82 |
| CPU per grant, µs | 4.75, 4.50, 4.42, 4.17, 4.33, 4.42 | 4.52, 4.29, 4.36, 4.38, 4.21, 4.45 |
| Busiest node, messages/s | 9,356; 9,308; 8,623; 9,535; 9,527; 9,284 | 9,273; 9,445; 9,480; 8,918; 9,161; 9,101 |
| Steal time, % | 0.1, 0.2, 3.5, 0.1, 0.2, 0.1 | 0.4, 0.1, 0.2, 1.1, 0.1, 0.6 |

| `compact-holds` with 10% releases | 1d14f83 | b674b47 |
|-|-|-|
| Granted p50 | 101, 22†, 16†, 39†, 19, 22 | 42, 16, 14, 27†, 16†, 26 |
| Granted p99 | 212, 126†, 105†, 388†, 439, 240 | 116, 122, 99, 133†, 170†, 75 |
| Checkout p50 | 90, 24†, 18†, 27†, 21, 23 | 94, 26, 21, 46†, 21†, 33 |
| Checkout p99 | 218, 119†, 96†, 247†, 221, 140 | 637, 199, 206, 281†, 249†, 154 |
| Stall | 254, 141†, 138†, 546†, 527, 282 | 137, 137, 120, 147†, 181†, 92 |
| Retries of claims | 18,289 in the fourth run | None |
| Goodput, million/s | 2.84, 2.98, 3.00, 2.92, 2.95, 3.07 | 3.03, 3.02, 2.92, 3.01, 2.94, 2.99 |
| CPU per grant, µs | 4.66, 4.71, 4.67, 4.73, 4.71, 4.81 | 5.13, 4.80, 4.90, 4.95, 4.92, 4.91 |
| Busiest node, messages/s | 8,742; 8,952; 9,386; 9,071; 9,063; 8,841 | 7,426; 9,284; 9,355; 8,241; 9,309; 8,394 |
| Steal time, % | 0.3, 0.8, 0.1, 1.5, 0.4, 1.8 | 6.8, 0.1, 0.1, 2.8, 0.4, 4.1 |

With either commit, the busiest shard replica uses 0.84 to 0.99 cores and the busiest gateway 0.81 to 1.00. The scenario thus has almost no headroom, and one commit's p99 varies more than tenfold.
