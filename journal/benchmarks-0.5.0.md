# Benchmark runs of 0.5.0

Two comparisons: 58a56a8, which [logs a block at its shard before any reply shows it](bug-root-rollback-repeats-numbers.md), against its parent cb74361;
and 0.4.0 (06f8cc3) against f507bb1, which has all but the last few fixes of 0.5.0.

## Results

- **`compact-holds` is much worse.** f507bb1 was overloaded in 4 of 6 runs, with a granted p99 of 1.3 to 3.4 s, and in two of them 0.1 and 0.2% of the claims failed.
  0.4.0 was overloaded in none of 6, although most of its runs had more steal time. We did not trace it. The third commit alone does not show it, and
  its parent was overloaded in 1 of 3 runs. So were older commits [at times](benchmarks-0.4.0.md): the scenario has almost no headroom.
  That is [since traced and fixed](bug-confirmations-overload-shard-leaders.md).
- **At a low rate, the third commit adds about 0.6 ms to the p50 and 1.1 ms to the p99.**
- At 3 million attempts/s, that commit alone raised the granted p50 from 17–20 to 26–31 ms and the median p99 from 35 to 59 ms. Its runs had more steal time, so that probably
  overstates it. Between 0.4.0 and f507bb1, the latency and CPU time of `on-sale` and `on-sale-peak` differ by less than their spread.
- **An export of 2 million seats takes 2.3 s instead of 1.4 s.**
- Every run of `on-sale` and `on-sale-peak` sold exactly 2,000,000 seats without a gap, at over 3.02 million attempts/s, with no node above 13,500 messages/s.
- Every history passed its check. No run of `bench/run` had an election or an unexpected exit.

## Method

Each comparison ran on a separate 32-core virtual machine (AMD EPYC) that ran nothing else. Both commits were built with `./run build`, and each used its own generator and checker.
They alternated, the older first, without a warm-up. Each run executed these in order; the first comparison has only the second to fourth.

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

## A profile of `compact-holds`

One `perf record` of each version, at half the rate on a shared machine, showed about the same samples in the shard's busiest functions (`apply_claims` 1,226 and 1,206, `insert_key` 860 and 784,
`confirm_record` 551 and 601). So the new storage of holds has no obvious hot spot. [Later profiles](bug-confirmations-overload-shard-leaders.md) found a cost that both versions shared.
