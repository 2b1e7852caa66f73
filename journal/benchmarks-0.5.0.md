# Benchmark runs of 0.5.0

Three comparisons: 58a56a8, which [logs a block at its shard before any reply shows it](bug-root-rollback-repeats-numbers.md), against its parent cb74361;
0.4.0 (06f8cc3) against f507bb1, which has most fixes of 0.5.0; and 5f7761d against a16cc51, for [the last fixes](#the-last-fixes).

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
They alternated, the older first, without a warm-up. Each run executed these in order; the first comparison has only the second to fourth, and the third only the first four.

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

## A profile of `compact-holds`

One `perf record` of each version, at half the rate on a shared machine, showed about the same samples in the shard's busiest functions (`apply_claims` 1,226 and 1,206, `insert_key` 860 and 784,
`confirm_record` 551 and 601). So the new storage of holds has no obvious hot spot. [Later profiles](bug-confirmations-overload-shard-leaders.md) found a cost that both versions shared.
