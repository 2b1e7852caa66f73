# Benchmark runs of 0.5.0

The first three comparisons: 58a56a8, which [logs a block at its shard before any reply shows it](bug-root-rollback-repeats-numbers.md), against its parent cb74361;
0.4.0 (06f8cc3) against f507bb1, which has most fixes of 0.5.0; and 5f7761d against a16cc51, for [the last fixes](#the-last-fixes).
Two of those were also compared with their parents: [the detection of lost confirmations and voids](#the-detection-of-lost-confirmations-and-voids) and [the wait for late receipts](#the-wait-for-late-receipts).
The last comparison, b84b942 against 53e6ba7, covers [the fixes before the release](#the-fixes-before-the-release) and is the only one with faults.

## Results of the first two

- **`compact-holds` is much worse.** f507bb1 was overloaded in 4 of 6 runs, with a granted p99 of 1.3 to 3.4 s, and in two of them 0.1 and 0.2% of the claims failed.
  0.4.0 was overloaded in none of 6, although most of its runs had more steal time. We did not trace it. The third commit alone does not show it, and
  its parent was overloaded in 1 of 3 runs. So were older commits [at times](benchmarks-0.4.0.md): the scenario has almost no headroom.
  One cause is [since traced and fixed](bug-confirmations-overload-shard-leaders.md), but the overload [still occurs](#the-last-fixes).
- **At a low rate, the third commit adds about 0.6 ms to the p50 and 1.1 ms to the p99.**
- At 3 million attempts/s, that commit alone raised the granted p50 from 17–20 to 26–31 ms and the median p99 from 35 to 59 ms. Its runs had more steal time, so that probably
  overstates it. Between 0.4.0 and f507bb1, the latency and CPU time of `on-sale` and `on-sale-peak` differ by less than their spread.
- **An export of 2 million seats takes 2.3 s instead of 1.4 s.**
- Every run of `on-sale` and `on-sale-peak` sold exactly 2,000,000 seats without a gap, at over 3.02 million attempts/s, with no node above 13,500 messages/s.
- Every history passed its check. No run of `bench/run` had an election or an unexpected exit.

## Method

Each comparison ran on a separate 32-core virtual machine (AMD EPYC) that ran nothing else. Both commits were built with `./run build`, and each used its own generator and checker.
They alternated, the older first, without a warm-up. Each run executed these in order; the first comparison has only the second to fourth, the third and later ones only the first four, and the last one lists its own.

```sh
bench/run on-sale
bench/run on-sale-peak
bench/run low-rate
bench/run compact-holds --set phase.1.seconds=4
bench/run compact-holds --set phase.1.seconds=4 --set checkout.release_fraction=0.1

# Against `tallytree up --gateways 3 --shards 4`. export.toml has a capacity of 2,000,000
# and 5 s of 500,000 claims/s in HTTP batches of up to 1,000.
tallytree load export.toml --history export.history
time tallytree sale export SALE -o export.csv
tallytree check export.history
```

Every run is listed, in order. Times are in ms, † marks an invalid run, and *checkout* means confirmations and releases. CPU time is that of all nodes, and includes the retries.
A run counts as overloaded if claims were refused as `overloaded`. Steal time is the average of a whole load, so it can hide a burst.

## The third commit

| `on-sale-peak` | cb74361 | 58a56a8 |
|-|-|-|
| Granted p50 | 20.2, 17.4, 18.2 | 26.1, 30.8, 29.8 |
| Granted p99 | 51.5, 35.3, 33.8 | 46.6, 58.9, 59.5 |
| Sold-out p99 | 33.9, 25.3, 24.5 | 29.3, 33.0, 35.5 |
| Stall | 90, 93, 79 | 134, 103, 110 |
| Alarm | 52, 61, 48 | 98, 66, 119 |
| CPU per attempt, µs | 6.11, 5.81, 6.02 | 6.26, 6.24, 6.17 |
| Busiest node, messages/s | 12,910; 12,668; 13,218 | 11,965; 11,594; 11,657 |
| Steal time, % | 0.1, 0.0, 0.1 | 0.4, 0.6, 0.4 |

| `low-rate` | cb74361 | 58a56a8 |
|-|-|-|
| Granted p50 | 1.72, 1.80, 1.90 | 2.56, 2.21, 2.42 |
| Granted p99 | 3.23, 3.26, 3.37 | 4.37, 3.97, 4.57 |
| Stall | 4.5, 7.4, 6.2 | 7.3, 8.4, 6.3 |
| CPU per grant, ms | 4.43, 4.59, 4.81 | 5.26, 4.72, 5.06 |
| Steal time, % | 0.0, 0.0, 0.0 | 0.0, 0.0, 0.0 |

| `compact-holds` | cb74361 | 58a56a8 |
|-|-|-|
| Granted p50 | 84, 25†, 37 | 54†, 19†, 38 |
| Granted p99 | 1,123; 220†; 259 | 593†, 189†, 196 |
| Checkout p99 | 139, 698†, 198 | 992†, 161†, 160 |
| Stall | 1,780; 269†; 488 | 919†, 201†, 210 |
| Retries of claims | 820,788; 0; 77,807 | 165,908; 0; 0 |
| Goodput, million/s | 2.90, 2.83, 2.78 | 2.80, 3.00, 2.96 |
| CPU per grant, µs | 4.48, 4.39, 4.45 | 4.59, 4.35, 4.60 |
| Steal time, % | 0.1, 0.1, 0.3 | 0.2, 0.2, 1.0 |

No request failed in this comparison.

## All fixes

| `on-sale`: 800 gateways, 40.4 million attempts | 06f8cc3 | f507bb1 |
|-|-|-|
| Granted p50 | 24.3, 27.6, 20.2 | 29.6, 22.4, 31.2 |
| Granted p99 | 41.5, 55.6, 61.8 | 49.9, 36.7, 64.4 |
| Sold-out p99 | 12.2, 49.0, 15.6 | 16.1, 15.3, 18.4 |
| Stall | 105, 182, 131 | 171, 95, 190 |
| Alarm | 79, 133, 111 | 68, 63, 76 |
| Answers at the peak, million/s | 3.03, 3.03, 3.02 | 3.02, 3.02, 3.03 |
| CPU per attempt, µs | 19.4, 22.4, 23.7 | 21.8, 22.6, 21.3 |
| Busiest node, messages/s | 11,782; 11,982; 13,174 | 12,072; 13,453; 11,574 |
| Steal time, % | 0.1, 0.5, 3.6 | 0.3, 0.9, 0.3 |

| `on-sale-peak` | 06f8cc3 | f507bb1 |
|-|-|-|
| Granted p50 | 19.3, 24.3, 50.1 | 25.7, 20.5, 24.6 |
| Granted p99 | 32.0, 44.8, 90.8 | 49.0, 38.3, 42.7 |
| Sold-out p99 | 26.7, 34.4, 53.2 | 28.9, 27.2, 28.3 |
| Stall | 138, 108, 161 | 99, 95, 96 |
| Alarm | 58, 127, 82 | 70, 50, 58 |
| CPU per attempt, µs | 6.01, 6.44, 6.36 | 6.27, 6.01, 6.06 |
| Busiest node, messages/s | 13,071; 12,851; 9,532 | 12,083; 12,178; 12,434 |
| Steal time, % | 0.1, 0.1, 1.4 | 0.2, 0.0, 0.3 |

The third run of 06f8cc3 had the most steal time in both, and flatters the fixes.

| `low-rate` | 06f8cc3 | f507bb1 |
|-|-|-|
| Granted p50 | 1.76, 2.20, 2.21 | 2.57, 2.70, 2.47 |
| Granted p99 | 3.30, 3.81, 4.27 | 4.39, 4.61, 4.20 |
| Stall | 6.4, 6.7, 6.0 | 9.0, 8.7, 7.7 |
| CPU per grant, ms | 4.38, 5.31, 5.53 | 5.47, 5.65, 5.01 |
| Steal time, % | 0.0, 0.0, 0.0 | 0.0, 0.0, 0.0 |

| `compact-holds`: 12 million claims | 06f8cc3 | f507bb1 |
|-|-|-|
| Granted p50 | 13, 55, 22 | 218, 70, 27 |
| Granted p99 | 141, 258, 62 | 3,369; 1,279; 176 |
| Checkout p99 | 527, 239, 218 | 832, 286, 256 |
| Stall | 207, 459, 121 | infinite; 2,126; 217 |
| Retries of claims | 0; 64,478; 0 | 3,728,959; 968,202; 0 |
| Failed claims | 0, 0, 0 | 23,655; 0; 0 |
| Gaps | 0, 0, 0 | 23,294; 0; 0 |
| Goodput, million/s | 2.97, 2.79, 3.00 | 2.62, 2.74, 3.00 |
| CPU per grant, µs | 4.22, 4.60, 4.59 | 5.30, 5.06, 4.48 |
| Busiest shard replica, cores | 0.91, 0.97, 0.85 | 1.06, 1.06, 0.94 |
| Steal time, % | 0.0, 0.5, 4.4 | 0.1, 0.1, 2.2 |

| `compact-holds` with 10% releases | 06f8cc3 | f507bb1 |
|-|-|-|
| Granted p50 | 14†, 42†, 28 | 17†, 262†, 51† |
| Granted p99 | 110†, 89†, 116 | 377†; 3,445†; 2,217† |
| Checkout p99 | 306†, 605†, 347 | 791†, 888†, 623† |
| Stall | 163†, 125†, 137 | 456†; infinite; 3,292† |
| Retries of claims | 0, 0, 0 | 0; 4,023,584; 1,939,325 |
| Failed claims | 0, 0, 0 | 0; 12,204; 0 |
| Failed checkout requests | 0, 0, 0 | 0; 6,359; 0 |
| Gaps | 0, 0, 0 | 0; 11,954; 0 |
| Goodput, million/s | 3.01, 2.99, 2.97 | 3.00, 2.54, 2.73 |
| CPU per grant, µs | 4.97, 5.41, 5.19 | 5.04, 6.09, 5.56 |
| Busiest shard replica, cores | 0.95, 0.92, 0.97 | 0.93, 1.08, 1.06 |
| Steal time, % | 0.3, 7.3, 3.8 | 0.0, 0.8, 1.1 |

| `sale export` of 2,000,000 seats | 06f8cc3 | f507bb1 |
|-|-|-|
| Seconds | 1.41, 1.54, 1.21 | 2.28, 2.36, 2.24 |

Not measured again: the other scenarios, faults, separate machines and the client libraries.

## The last fixes

Between 5f7761d and a16cc51, confirmations began to wait for a root commit (5dd4545), reads and the alarm to wait longer for receipts (52db0fe, d52e8f2),
and shards to log directory versions (b7a3d96). The leader's queues got larger blocks (fb9a565).

- **`compact-holds` was overloaded in 1 of 3 runs of each commit.** The run of a16cc51 was the worse one, and had only 0.1% steal time against 7.3%. We did not trace it.
- **The checkout p50 rose from 14–23 to 21–34 ms,** as expected of one more commit. All three runs of 5f7761d were invalid, so this comparison is weak.
- `on-sale`, `on-sale-peak` and `low-rate` show no cost beyond their spread, in reads and the alarm either. They have no faults, so they hardly exercise the longer waits.
- Every run of `on-sale` and `on-sale-peak` sold exactly 2,000,000 seats at over 3.02 million attempts/s without a retry, with no node above 12,800 messages/s.
- Every history passed its check. No request failed, and no run had a gap, an election or an unexpected exit.
- About 70% of the wall time of `compact-holds` follows the load: the export of 12 million seats, the check and the shutdown, which we did not time separately.
  The export's extra 0.9 s for 2 million seats would be 5 s for 12 million, and so most of [the difference from 0.4.0](bug-confirmations-overload-shard-leaders.md). That is an estimate.

| `on-sale` | 5f7761d | a16cc51 |
|-|-|-|
| Granted p50 | 26.7, 31.1, 24.1 | 22.9, 23.8, 38.4 |
| Granted p99 | 100.2, 54.0, 40.8 | 36.1, 40.1, 72.7 |
| Sold-out p99 | 15.8, 23.0, 15.0 | 12.3, 12.4, 21.5 |
| Read p99 | 56.0, 51.0, 43.7 | 38.7, 37.1, 60.3 |
| Stall | 119, 147, 131 | 109, 109, 141 |
| Alarm | 89, 67, 62 | 81, 62, 92 |
| Answers at the peak, million/s | 3.03, 3.03, 3.03 | 3.03, 3.03, 3.03 |
| CPU per attempt, µs | 20.8, 20.0, 23.8 | 21.6, 20.4, 23.8 |
| Busiest node, messages/s | 12,078; 11,532; 12,090 | 12,395; 12,382; 10,462 |
| Steal time, % | 0.1, 0.1, 8.7 | 0.7, 0.1, 5.8 |
| Wall time, s | 141, 139, 139 | 139, 139, 140 |

| `on-sale-peak` | 5f7761d | a16cc51 |
|-|-|-|
| Granted p50 | 24.3, 28.0, 26.2 | 21.5, 21.6, 21.0 |
| Granted p99 | 40.9, 56.9, 58.2 | 41.0, 36.0, 52.5 |
| Sold-out p99 | 27.2, 25.9, 47.9 | 24.5, 28.7, 23.8 |
| Read p99 | 45.7, 49.9, 63.1 | 42.6, 46.4, 45.3 |
| Stall | 82, 114, 119 | 85, 138, 77 |
| Alarm | 71, 54, 123 | 62, 87, 55 |
| Answers at the peak, million/s | 3.03, 3.03, 3.03 | 3.03, 3.03, 3.03 |
| CPU per attempt, µs | 6.10, 6.13, 6.10 | 5.91, 6.11, 5.89 |
| Busiest node, messages/s | 12,362; 11,653; 11,849 | 12,484; 12,708; 12,235 |
| Steal time, % | 0.1, 0.6, 1.1 | 0.0, 0.1, 0.1 |
| Wall time, s | 19, 19, 19 | 19, 19, 20 |

| `low-rate` | 5f7761d | a16cc51 |
|-|-|-|
| Granted p50 | 2.42, 2.41, 2.45 | 2.17, 2.47, 2.59 |
| Granted p99 | 4.41, 4.15, 4.32 | 4.13, 4.17, 5.05 |
| Stall | 7.9, 25.0, 8.7 | 7.6, 6.1, 9.9 |
| CPU per grant, ms | 5.15, 5.13, 5.48 | 4.71, 5.43, 5.60 |
| Steal time, % | 0.0, 0.0, 0.0 | 0.0, 0.0, 0.0 |
| Wall time, s | 21, 21, 21 | 21, 21, 21 |

| `compact-holds` | 5f7761d | a16cc51 |
|-|-|-|
| Granted p50 | 18†, 19†, 41† | 27, 52, 20 |
| Granted p99 | 103†; 120†; 1,146† | 121; 1,545; 73 |
| Checkout p50 | 14†, 15†, 23† | 28, 34, 21 |
| Checkout p99 | 221†, 232†, 324† | 184, 357, 149 |
| Stall | 156†; 141†; 1,889† | 141; 2,281; 111 |
| Retries of claims | 0; 0; 340,337 | 0; 1,006,596; 0 |
| Of them, after `overloaded` | 0; 0; 5,259 | 0; 346,209; 0 |
| Goodput, million/s | 3.01, 3.02, 2.65 | 2.98, 2.75, 2.96 |
| CPU per grant, µs | 4.64, 4.57, 4.65 | 4.66, 5.07, 4.54 |
| Busiest shard replica, cores | 0.98, 0.95, 1.03 | 0.92, 1.06, 0.87 |
| Steal time, % | 0.3, 0.3, 7.3 | 0.4, 0.1, 1.6 |
| Wall time, s | 32, 32, 35 | 35, 34, 35 |
| Of it, export, check and shutdown | 22, 23, 24 | 25, 23, 26 |

The other retries followed `unavailable`. The variant with releases and `sale export` were not run in this comparison.

## The detection of lost confirmations and voids

5dd4545, which makes [confirmations wait for a root commit](bug-forgotten-confirmations-and-voids.md), against its parent 38db604.

- **In `compact-holds`, the median checkout p50 rose from 17 to 20 ms,** which is within the spread. Five of the six runs were invalid, so this comparison is weak.
- **5dd4545 was overloaded in 1 of 3 runs of `compact-holds`, and its parent in none.** Three runs cannot attribute that to the fix: 5f7761d, which lacks it, was also overloaded in 1 of 3.
- The other scenarios have no confirmations, and their ranges overlap. The median granted p50 of `on-sale-peak` rose from 22 to 26 ms, and that of `on-sale` fell from 32 to 29 ms.
- Every run of `on-sale` and `on-sale-peak` sold exactly 2,000,000 seats at 3.03 million attempts/s without a retry, with no node above 12,700 messages/s.
- Every history passed its check. No request failed, and no run had a gap, an election or an unexpected exit.

| `on-sale` | 38db604 | 5dd4545 |
|-|-|-|
| Granted p50 | 32.4, 36.0, 21.3 | 29.2, 29.8, 22.7 |
| Granted p99 | 93.5, 60.3, 37.8 | 49.1, 52.6, 38.0 |
| Sold-out p99 | 16.5, 17.4, 10.1 | 14.7, 14.8, 11.6 |
| Read p99 | 61.2, 51.0, 35.7 | 44.6, 46.0, 37.1 |
| Stall | 135, 115, 100 | 125, 101, 91 |
| Alarm | 92, 76, 59 | 66, 65, 56 |
| CPU per attempt, µs | 20.8, 21.0, 21.2 | 21.0, 21.1, 20.5 |
| Busiest node, messages/s | 11,331; 11,091; 12,074 | 11,465; 12,068; 12,341 |
| Steal time, % | 0.1, 0.6, 0.1 | 0.3, 0.1, 0.0 |

| `on-sale-peak` | 38db604 | 5dd4545 |
|-|-|-|
| Granted p50 | 21.5, 21.8, 27.4 | 25.7, 34.4, 23.2 |
| Granted p99 | 39.4, 43.8, 49.1 | 50.5, 62.5, 38.1 |
| Sold-out p99 | 25.8, 23.6, 34.7 | 29.5, 31.5, 25.7 |
| Read p99 | 51.7, 45.7, 53.9 | 68.5, 60.0, 45.1 |
| Stall | 119, 85, 146 | 125, 119, 105 |
| Alarm | 134, 54, 123 | 116, 67, 55 |
| CPU per attempt, µs | 5.96, 5.98, 6.40 | 6.18, 6.38, 6.14 |
| Busiest node, messages/s | 12,458; 12,184; 12,620 | 12,243; 11,199; 12,094 |
| Steal time, % | 0.0, 0.1, 0.2 | 0.2, 0.6, 0.1 |

| `low-rate` | 38db604 | 5dd4545 |
|-|-|-|
| Granted p50 | 2.46, 2.40, 2.96 | 2.46, 2.57, 2.51 |
| Granted p99 | 4.10, 4.21, 5.31 | 4.29, 4.22, 4.14 |
| Stall | 7.8, 40.8, 9.2 | 6.3, 7.5, 5.9 |
| CPU per grant, ms | 5.35, 5.12, 6.31 | 5.24, 5.62, 5.49 |
| Steal time, % | 0.0, 0.0, 0.0 | 0.0, 0.0, 0.0 |

| `compact-holds` | 38db604 | 5dd4545 |
|-|-|-|
| Granted p50 | 35†, 15†, 22† | 19†, 44, 17† |
| Granted p99 | 260†, 294†, 183† | 205†; 1,157; 145† |
| Checkout p50 | 26†, 12†, 17† | 20†, 30, 18† |
| Checkout p99 | 193†, 547†, 293† | 100†, 149, 95† |
| Stall | 498†, 358†, 209† | 217†; 1,747; 169† |
| Retries of claims | 39,050; 0; 0 | 0; 732,099; 0 |
| Of them, after `overloaded` | 0, 0, 0 | 0; 289,290; 0 |
| Goodput, million/s | 2.91, 2.95, 3.14 | 2.93, 2.73, 2.97 |
| CPU per grant, µs | 4.43, 4.67, 4.71 | 4.52, 4.87, 4.62 |
| Busiest shard replica, cores | 1.02, 0.93, 0.92 | 1.00, 1.04, 0.95 |
| Steal time, % | 0.3, 0.1, 0.9 | 0.1, 0.1, 0.2 |

## The wait for late receipts

52db0fe, which makes [reads](bug-count-exceeds-acknowledged.md) and [the alarm](bug-winners-hear-after-alarm.md) wait longer for receipts, against its parent fb9a565.
The host's speed varied during the first series, so we ran a second one on a new virtual machine, without `on-sale`. The scenarios have no faults, so they hardly exercise the longer waits.

- **`on-sale-peak` was slower with the fix, but the runs do not separate that from the host's noise.** Over six runs, the median granted p50 rose from 23 to 35 ms and the p99 from 43 to 63 ms.
  The read p50 rose from 5 to 12 ms, the read p99 from 49 to 68 ms, and the alarm from 68 to 83 ms.
- Three of the fix's four slow runs had 1.6 to 3.6% steal time, and no run of the parent had over 0.3%. The fourth was invalid, and the `low-rate` after it needed almost twice the usual CPU time.
  The other two had a granted p50 of 22 and 23 ms, and a16cc51, which includes the fix, [had 21 to 22 ms](#the-last-fixes).
- The median granted p50 of `low-rate` rose from 2.4 to 2.8 ms. It has neither reads nor an alarm, and its ranges overlap, as do those of `on-sale`.
- **`compact-holds` was overloaded in 2 of 6 runs of the parent, with stalls of up to 3.7 s, and in 1 of 6 of the fix.** Both include [the larger queue blocks](bug-confirmations-overload-shard-leaders.md).
- Every run of `on-sale` and `on-sale-peak` sold exactly 2,000,000 seats at 3.02 to 3.03 million attempts/s without a retry, with no node above 13,000 messages/s.
- Every history passed its check. No request failed, and no run had a gap, an election or an unexpected exit.

| `on-sale` | fb9a565 | 52db0fe |
|-|-|-|
| Granted p50 | 25.4, 21.4, 45.4† | 22.9, 39.4, 40.3 |
| Granted p99 | 64.0, 38.5, 95.2† | 39.0, 69.5, 72.3 |
| Sold-out p99 | 13.8, 12.8, 33.1† | 9.5, 18.2, 25.3 |
| Read p50 | 3.4, 3.2, 5.3† | 3.2, 3.7, 6.5 |
| Read p99 | 43.4, 34.8, 75.5† | 38.0, 59.1, 61.6 |
| Stall | 97, 168, 194† | 121, 155, 181 |
| Alarm | 80, 65, 146† | 121, 98, 109 |
| CPU per attempt, µs | 20.5, 18.9, 23.0 | 20.2, 23.7, 25.2 |
| Busiest node, messages/s | 12,134; 12,361; 11,508 | 12,083; 10,471; 10,873 |
| Steal time, % | 0.1, 0.1, 0.1 | 0.1, 0.9, 7.2 |

| `on-sale-peak` | fb9a565 | 52db0fe | fb9a565, second series | 52db0fe, second series |
|-|-|-|-|-|
| Granted p50 | 21.0, 22.0, 20.6 | 21.9, 33.6†, 47.8 | 34.2, 30.1, 23.4 | 38.3, 22.9, 36.4 |
| Granted p99 | 32.5, 38.2, 34.8 | 35.1, 83.5†, 77.8 | 94.6, 60.4, 47.8 | 64.8, 38.1, 61.3 |
| Sold-out p99 | 24.2, 23.3, 26.9 | 26.9, 65.7†, 55.4 | 44.5, 34.6, 27.6 | 42.8, 28.1, 45.3 |
| Read p50 | 4.4, 4.1, 4.9 | 4.5, 13.3†, 14.6 | 8.8, 5.5, 5.6 | 10.5, 5.0, 16.0 |
| Read p99 | 38.4, 43.0, 51.4 | 42.0, 93.7†, 88.6 | 93.8, 59.7, 46.1 | 65.1, 44.4, 70.3 |
| Stall | 107, 70, 121 | 89, 202†, 153 | 125, 110, 166 | 148, 101, 167 |
| Alarm | 63, 64, 110 | 52, 140†, 77 | 102, 72, 60 | 84, 81, 101 |
| CPU per attempt, µs | 5.95, 5.87, 5.95 | 6.01, 6.72, 6.64 | 6.76, 6.32, 6.12 | 6.54, 6.11, 6.50 |
| Busiest node, messages/s | 12,299; 12,186; 12,986 | 12,602; 11,788; 9,416 | 11,104; 11,830; 12,283 | 11,213; 12,401; 11,278 |
| Steal time, % | 0.0, 0.1, 0.0 | 0.1, 0.2, 2.9 | 0.3, 0.2, 0.1 | 1.6, 0.1, 3.6 |

| `low-rate` | fb9a565 | 52db0fe | fb9a565, second series | 52db0fe, second series |
|-|-|-|-|-|
| Granted p50 | 2.44, 2.19, 2.82 | 2.20, 4.01, 2.80 | 2.74, 2.27, 2.32 | 2.78, 2.49, 2.78 |
| Granted p99 | 4.17, 4.05, 8.02 | 4.17, 13.64, 6.29 | 4.59, 3.93, 4.17 | 4.54, 4.28, 4.84 |
| Stall | 6.7, 27.5, 12.4 | 6.5, 18.2, 11.4 | 8.2, 8.7, 6.8 | 5.8, 7.5, 7.5 |
| CPU per grant, ms | 5.20, 4.76, 6.39 | 4.63, 8.97, 6.24 | 6.03, 4.99, 4.98 | 6.05, 5.30, 6.00 |
| Steal time, % | 0.0, 0.0, 0.0 | 0.0, 0.0, 0.0 | 0.0, 0.0, 0.0 | 0.0, 0.0, 0.0 |

| `compact-holds` | fb9a565 | 52db0fe | fb9a565, second series | 52db0fe, second series |
|-|-|-|-|-|
| Granted p50 | 37, 14, 48 | 31, 29†, 15 | 56, 19, 115† | 34, 33†, 15 |
| Granted p99 | 109, 246, 158 | 152, 149†, 69 | 1,745; 74; 2,264† | 1,329; 132†; 67 |
| Checkout p50 | 34, 15, 54 | 29, 32†, 16 | 36, 20, 40† | 25, 33†, 16 |
| Checkout p99 | 163, 734, 215 | 107, 145†, 79 | 942, 69, 192† | 297, 121†, 60 |
| Stall | 125, 300, 169 | 163, 169†, 86 | 2,757; 85; 3,690† | 2,040; 169†; 118 |
| Retries of claims | 0, 0, 0 | 0, 0, 0 | 1,474,733; 0; 2,000,818 | 871,130; 0; 0 |
| Of them, after `overloaded` | 0, 0, 0 | 0, 0, 0 | 921,964; 0; 1,381,686 | 294,784; 0; 0 |
| Goodput, million/s | 3.00, 2.97, 3.09 | 3.00, 2.98, 3.00 | 2.73, 2.98, 2.73 | 2.78, 2.99, 3.00 |
| CPU per grant, µs | 4.53, 4.52, 4.85 | 4.37, 5.17, 4.43 | 4.96, 4.29, 5.03 | 4.89, 4.59, 4.45 |
| Busiest shard replica, cores | 0.90, 0.87, 0.97 | 0.96, 0.99, 0.89 | 1.08, 0.92, 1.06 | 1.05, 0.91, 0.87 |
| Steal time, % | 3.9, 0.1, 1.2 | 0.1, 0.3, 0.2 | 0.3, 0.0, 1.1 | 0.2, 3.9, 0.1 |

## A profile of `compact-holds`

One `perf record` of each version, at half the rate on a shared machine, showed about the same samples in the shard's busiest functions (`apply_claims` 1,226 and 1,206, `insert_key` 860 and 784,
`confirm_record` 551 and 601). So the new storage of holds has no obvious hot spot. [Later profiles](bug-confirmations-overload-shard-leaders.md) found a cost that both versions shared.

## The fixes before the release

b84b942 against 53e6ba7. Each run executed `bench/run` with the five scenarios below, in that order.

- **53e6ba7 was slower in four of the five scenarios, but the runs do not separate that from the host's noise.** In each of the four, it also had more steal time.
  The median granted p99 rose from 68 to 74 ms in `on-sale-peak`, from 4.1 to 4.3 ms in `low-rate`, from 43 to 119 ms in `kill-shard-leader` and from 93 to 115 ms in `pause-shard-leader`.
  In `kill-root-leader`, where b84b942 had more steal time, it fell from 68 to 50 ms. These medians include the invalid runs.
- **The first run of 53e6ba7 was overloaded and invalid in three scenarios, with 23 to 51% steal time.** In `kill-shard-leader`, 3,090,160 claims failed, and 47,938 numbers became gaps.
  No run of b84b942 had over 7.8% steal time, so we do not know how it behaves under the same conditions.
- In the valid runs of `on-sale-peak`, the granted p50 rose from 21–25 to 40–42 ms, and the steal time from 0.0 to 1.2–1.3%. The median granted p50 of `low-rate` rose from 2.2 to 2.6 ms. We traced neither.
- Apart from the three overloaded ones, no run had a retry, a failed claim or a gap, and every stall was below 300 ms.
- Every history passed its check, and no node exited unexpectedly. Every run of `on-sale-peak` sold exactly 2,000,000 seats. Every run with a fault sold exactly 15,000,000 and had one election; the others had none.

| `on-sale-peak` | b84b942 | 53e6ba7 |
|-|-|-|
| Granted p50 | 24.7, 83.3†, 20.9 | 532.4†, 42.5, 39.8 |
| Granted p99 | 67.8, 135.3†, 41.5 | 938.3†, 74.0, 64.8 |
| Stall | 129, 195†, 75 | 1,935†; 151; 128 |
| Retries of claims | 0, 0, 0 | 204,285; 0; 0 |
| Achieved rate, million/s | 3.03, 3.02, 3.03 | 3.00, 3.03, 3.03 |
| Busiest node, messages/s | 12,208; 8,479; 12,589 | 4,447; 10,640; 11,032 |
| Steal time, % | 0.0, 5.8, 0.0 | 22.8, 1.2, 1.3 |

| `low-rate` | b84b942 | 53e6ba7 |
|-|-|-|
| Granted p50 | 2.10, 2.47, 2.21 | 4.10, 2.42, 2.58 |
| Granted p99 | 3.78, 4.27, 4.09 | 14.72, 4.05, 4.27 |
| Stall | 7.5, 7.5, 8.2 | 30.9, 22.2, 9.5 |
| Achieved rate, per second | 105, 98, 104 | 99, 98, 101 |
| Seats | 2,101; 1,962; 2,077 | 1,987; 1,959; 2,025 |
| Busiest node, messages/s | 1,561; 1,612; 1,561 | 1,603; 1,556; 1,653 |
| Steal time, % | 0.0, 0.0, 0.0 | 1.7, 0.0, 0.0 |

| `kill-shard-leader` | b84b942 | 53e6ba7 |
|-|-|-|
| Granted p50 | 43.3, 21.8, 22.6 | 2,694†; 43.2; 50.2 |
| Granted p99 | 142.1, 42.5, 40.9 | infinite†, 118.8, 98.8 |
| Stall | 230, 114, 299 | infinite†, 175, 198 |
| Retries of claims | 0, 0, 0 | 25,926,971; 0; 0 |
| Failed claims | 0, 0, 0 | 3,090,160; 0; 0 |
| Gaps | 0, 0, 0 | 47,938; 0; 0 |
| Achieved rate, million/s | 3.02, 3.03, 3.01 | 1.32, 3.03, 3.02 |
| Busiest node, messages/s | 14,676; 15,198; 14,957 | 6,296; 13,825; 13,310 |
| Steal time, % | 2.3, 0.1, 1.7 | 50.8, 9.1, 11.9 |

| `pause-shard-leader` | b84b942 | 53e6ba7 |
|-|-|-|
| Granted p50 | 24.8, 29.6, 39.5 | 108.6†, 44.8, 31.7 |
| Granted p99 | 77.2, 92.9, 113.9 | 459.6†, 115.2, 88.8 |
| Stall | 153, 286, 190 | 1,093†; 166; 227 |
| Retries of claims | 0, 0, 0 | 216,900; 0; 0 |
| Achieved rate, million/s | 3.03, 3.02, 3.02 | 3.02, 3.03, 3.03 |
| Busiest node, messages/s | 15,090; 15,099; 13,999 | 10,099; 13,714; 14,803 |
| Steal time, % | 1.4, 3.3, 7.7 | 24.2, 10.0, 2.8 |

| `kill-root-leader` | b84b942 | 53e6ba7 |
|-|-|-|
| Granted p50 | 23.2, 39.7, 39.4 | 28.3, 24.7, 26.1 |
| Granted p99 | 39.7, 67.9, 74.1 | 49.7, 45.8, 52.2 |
| Stall | 176, 133, 146 | 146, 132, 143 |
| Achieved rate, million/s | 3.03, 3.03, 3.03 | 3.03, 3.03, 3.03 |
| Busiest node, messages/s | 15,447; 14,323; 14,101 | 14,837; 15,175; 15,087 |
| Steal time, % | 0.3, 7.8, 7.7 | 2.1, 0.7, 0.9 |

### The release's code

b84b942 then alternated with c139cf2 on another, slower 32-core machine that ran nothing else. The higher p50 of the runs above did not recur.

| `on-sale-peak` | b84b942 | c139cf2 |
|-|-|-|
| Granted p50 | 43.0†, 40.4, 92.8† | 38.7, 43.0, 193.5† |
| Granted p99 | 111†, 133, 209† | 131, 119, 340† |
| Stall | 176†, 290, 350† | 617, 232, 500† |
| CPU per attempt, µs | 8.04, 7.93, 8.12 | 8.03, 8.00, 8.25 |
| Steal time, % | 0.1, 0.0, 5.3 | 0.0, 0.0, 6.1 |

One full `on-sale` of c139cf2 followed. It was invalid, at 9.9% steal time, with a granted p99 of 394 ms and a stall of 623 ms. All seven runs sold exactly 2,000,000 seats without a gap or a failed claim,
at over 3.01 million attempts/s and with no node above 12,400 messages/s, and every history passed its check.
