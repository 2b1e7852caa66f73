# Benchmark runs of 0.2.0 on one 32-core AMD EPYC virtual machine

## Series 1: commit d1fb49c, no comparison
Findings: **offered-5x and -10x miss**: attempt p99 2.3-2.5 s (target 750 ms), refusals at the client's 2.5 s timeout (5 s with 10x-retries; target 1 s),
82,000-1,171,000 gaps. One shard now serves 2.6-3.1 million/s, so "1x" (1.5 million/s) is about 0.5x and "10x" about 5x.
**after-alarm** late sold-out p99 is 11-18 ms (target 2 + 4 flush); with shards paused 1,902 ms. **on-sale-18-cores** overload ends 1.5-1.9 s after the alarm (target 1 s).
All runs: exit 0, valid, 0 violations.

Overrides: offered-* phase 3 s; slow-leader-disk 5 s; recover-pause-roots 12 s; recover-starvation 13 s; recover-busy-host 9 s; idle lead-in 4 s;
after-alarm load 4 s; after-alarm-shards-paused fault at 6 s. The third run of the last five scenarios was cut by a time limit.
vCPU seconds withheld: offered/slow/crossed 2.79, 2.85, 0.41; others 11.27, 21.62, 1.34.

Columns (the last line of `bench`, in order): scenario, granted_p99_ms achieved_rate peak_messages_per_second granted_p999_ms stall_ms alarm_ms seats gaps valid violations
unexpected_exits load_goodput attempt_p99_ms max_refusal_ms recovery_ms recovery_goodput elections unconfirmed peak_undelivered alarm_recovery_ms
late_sold_out_p99_ms late_tree_percent peak_resident_mb gateway_resident_mb steal_percent
```
offered-1x 20.99 1493284 5192 24.95 30.2 0.0 4499473 0 true 0 0 1499805 20.0 0.0 0 0 0 0 0 0 0.00 nan 326 21.1 0.2
offered-1x 15.58 1495883 5469 18.22 22.5 0.0 4500737 0 true 0 0 1502237 14.5 0.0 0 0 0 0 0 0 0.00 nan 326 20.6 0.1
offered-1x 16.01 1495306 5721 33.06 39.3 0.0 4500952 0 true 0 0 1500010 15.0 0.0 0 0 0 0 0 0 0.00 nan 326 20.7 0.1
offered-1x-retries 16.65 1493795 5249 19.26 23.2 0.0 4499486 0 true 0 0 1497972 15.5 0.0 0 0 0 0 0 0 0.00 nan 326 20.6 1.5
offered-1x-retries 17.86 1496607 5338 20.91 26.7 0.0 4501479 0 true 0 0 1501841 16.8 0.0 0 0 0 0 0 0 0.00 nan 326 20.5 0.2
offered-1x-retries 12.99 1495594 5738 15.38 19.0 0.0 4502400 0 true 0 0 1499265 11.8 0.0 0 0 0 0 0 0 0.00 nan 326 19.9 0.1
offered-2x inf 2535717 2625 inf inf 0.0 8706684 0 true 0 0 2563568 491.8 516.0 0 0 0 0 0 0 0.00 nan 594 109.9 0.2
offered-2x 451.15 2599976 2465 inf inf 0.0 8936922 0 true 0 0 2627108 432.7 421.5 0 0 0 0 0 0 0.00 nan 614 110.5 0.0
offered-2x 97.04 2955222 3266 107.30 120.0 0.0 8998161 0 true 0 0 3008272 96.0 0.0 0 0 0 0 0 0 0.00 nan 603 42.5 0.0
offered-2x-retries 427.43 2643697 2674 460.46 808.1 0.0 9000267 0 true 0 0 2738828 426.3 406.4 0 0 0 0 0 0 0.00 nan 617 112.5 0.2
offered-2x-retries 248.72 2846603 2554 267.77 288.0 0.0 9000925 0 true 0 0 2965705 247.7 0.0 0 0 0 0 0 0 0.00 nan 606 66.9 0.0
offered-2x-retries 116.43 2977842 2808 132.47 157.0 0.0 9005401 0 true 0 0 3027299 115.4 0.0 0 0 0 0 0 0 0.00 nan 609 43.2 0.0
offered-5x inf 2602090 2459 inf inf 0.0 12961157 120844 true 0 0 2677242 2340.2 2519.7 0 0 0 0 0 0 0.00 nan 914 143.8 0.0
offered-5x inf 2666991 2522 inf inf 0.0 13270626 142272 true 0 0 2764101 2296.3 2521.0 0 0 0 0 0 0 0.00 nan 924 150.6 0.1
offered-5x inf 3008887 2630 inf inf 0.0 14960521 203807 true 0 0 3154166 2356.1 2518.9 0 0 0 0 0 0 0.00 nan 1015 131.0 0.0
offered-5x-retries inf 2769836 2668 inf inf 0.0 18659636 190766 true 0 0 2919858 2416.0 2526.3 0 0 0 0 0 0 0.00 nan 1205 146.9 0.1
offered-5x-retries inf 2554592 3121 inf inf 0.0 17416972 158458 true 0 0 2662856 2411.9 2604.8 0 0 0 0 0 0 0.00 nan 1144 147.5 0.1
offered-5x-retries inf 3067420 3576 inf inf 0.0 19560727 81771 true 0 0 3153375 2369.0 2547.2 0 0 0 0 0 0 0.00 nan 1262 129.1 0.0
offered-10x inf 2812330 2605 inf inf 0.0 13406264 677970 true 0 0 2940333 2462.4 2527.2 0 0 0 0 1525 0 0.00 nan 956 147.7 0.0
offered-10x inf 2777994 2599 inf inf 0.0 13897751 553371 true 0 0 2879307 2457.6 2530.1 0 0 0 0 0 0 0.00 nan 990 149.6 0.0
offered-10x inf 2919787 2580 inf inf 0.0 14702707 691912 true 0 0 3036754 2456.5 2524.9 0 0 0 0 1524 0 0.00 nan 1021 147.9 0.0
offered-10x-retries inf 2669464 2494 inf inf 0.0 16858673 1109112 true 0 0 2787258 2513.2 4607.1 0 0 0 0 0 0 0.00 nan 1122 144.2 0.0
offered-10x-retries inf 2016509 2190 inf inf 0.0 14066650 1170950 true 0 0 2180000 2519.9 5015.2 0 0 0 0 0 0 0.00 nan 1002 148.7 0.6
offered-10x-retries inf 3006149 2731 inf inf 0.0 18588536 1067981 true 0 0 3130499 2500.7 5027.5 0 0 0 0 0 0 0.00 nan 1203 145.2 0.0
slow-leader-disk 362.11 149696 8707 406.87 415.8 0.0 749366 0 true 0 0 149916 361.3 0.0 430 0 1 0 0 0 0.00 nan 97 20.2 0.0
slow-leader-disk 365.68 149930 8215 410.58 416.7 0.0 750313 0 true 0 0 150137 364.8 0.0 430 0 1 0 0 0 0.00 nan 96 21.2 0.0
slow-leader-disk 359.08 150076 8266 404.52 412.2 0.0 750999 0 true 0 0 150325 358.2 0.0 420 0 1 0 0 0 0.00 nan 97 19.8 0.0
crossed-cuts 247.82 149816 10870 286.19 293.0 0.0 644913 0 true 0 0 150157 246.8 0.0 300 0 0 0 0 0 0.00 nan 80 19.4 0.0
crossed-cuts 249.90 149939 11215 287.50 291.8 0.0 645485 0 true 0 0 150141 249.1 0.0 300 0 0 0 0 0 0.00 nan 80 20.1 0.0
crossed-cuts 250.32 149795 11002 288.18 293.6 0.0 644775 0 true 0 0 150001 249.3 0.0 300 0 0 0 0 0 0.00 nan 80 19.7 0.0
recover-pause-roots 2378.59 2997735 13468 2913.93 3309.3 0.0 35996460 0 true 0 0 3000504 1944.7 1928.7 1658 6151035 0 0 392400 0 0.00 nan 610 28.9 0.1
recover-pause-roots 2474.80 2997973 13519 3099.81 3559.5 0.0 35996735 0 true 0 0 3000956 1997.1 2053.5 2069 5595115 0 0 415773 0 0.00 nan 609 29.4 0.2
recover-pause-roots 2465.31 2997503 13135 3087.19 3536.5 0.0 35998088 0 true 0 0 2999797 1989.5 2016.6 1990 5695848 0 0 408842 0 0.00 nan 621 28.8 0.3
recover-starvation 3542.39 548921 5398 4162.26 5151.8 0.0 7144634 0 true 0 0 549515 1024.3 2512.3 1700 1283715 0 0 12928 0 0.00 nan 522 27.2 0.0
recover-starvation 3748.43 549493 5348 4358.90 4957.1 0.0 7151565 0 true 0 0 550273 1563.0 2492.8 1890 1346766 0 0 27365 0 0.00 nan 523 27.8 0.0
recover-busy-host 1080.08 2846027 8858 1835.16 3714.1 0.0 27003507 0 true 0 0 2885115 598.7 886.1 0 0 1 0 158454 0 0.00 nan 525 26.2 2.3
recover-busy-host 299.71 2921450 8809 376.60 1070.6 0.0 27000253 0 true 0 0 2932626 297.5 391.5 0 0 1 0 0 0 0.00 nan 521 27.1 5.1
on-sale-18-cores 236.68 3027564 9107 278.20 1330.8 159.5 2000000 0 true 0 0 2981259 234.6 1017.1 0 0 0 0 0 1480 135.53 3.1 111 27.2 0.0
on-sale-18-cores 129.56 3017660 8325 152.17 1647.0 111.9 2000000 0 true 0 0 2950857 127.4 674.9 0 0 0 0 0 1927 358.92 3.4 110 26.6 0.0
after-alarm 45.96 3027033 12647 55.59 696.0 66.8 2000000 0 true 0 0 3060865 43.6 0.0 0 0 0 0 0 0 17.61 0.4 108 26.6 0.3
after-alarm 65.52 3027815 13053 75.46 567.2 66.5 2000000 0 true 0 0 3049952 63.5 0.0 0 0 0 0 0 0 10.84 0.4 108 26.4 0.3
after-alarm-shards-paused 61.84 2956780 10889 75.32 inf 70.8 2000000 0 true 0 0 2970888 59.7 2509.6 58 0 0 0 0 4420 1902.88 0.5 108 27.5 0.4
after-alarm-shards-paused 43.39 2958060 12701 53.52 inf 49.6 2000000 0 true 0 0 2967565 41.1 2509.6 50 0 0 0 0 4426 1902.39 0.4 108 26.8 0.3
```

## Series 2: 59e1d26 (old) alternating with e3faf99 (new)
Findings: **on-sale-peak is slower than 59e1d26** in the low-steal runs: p99 80, 70 ms against 66, 45, 47, and its stall is about 600 ms without any fault (old: 80-101).
busy-clients-peak is 396-463 ms at steal <= 0.3%. max-rate reaches 8.1 million/s and is invalid. 0 violations in every run; rc3 = invalid (generator behind schedule).
The host withheld CPU in several runs. vCPU seconds withheld per list, in order: old1 88.4, new1 4.1, old2 134.5, new2 296.9, old3 219.7, new3 8.7; so all old lists and new2 are noisy.
Overrides: idle lead-in 4 s; sustained-grants 8 s; half-reads and many-sales 3 s; kill-shard-leader 4.5 s with 12 million seats (its stall includes the sell-out); max-rate 3 s at 10 million/s.
Not run (time): old max-rate 2 and 3; new3 of many-sales, kill-shard-leader and max-rate.
Columns as in series 1 (old: only the first 11; steal_percent is the last before `|`), then: busiest shard replica's peak cores, all shard replicas' CPU s, granted p50/p99, reads p50/p99.
```
old1 on-sale-peak 65.85 3015630 14414 82.97 101.4 63.5 2000000 0 true 0 0 | 0.89 10.2 31.61/65.85 17.08/108.07
old2 on-sale-peak 45.37 3017027 14671 57.65 80.0 54.1 2000000 0 true 0 0 | 0.71 8.9 24.47/45.37 15.04/77.83
old3 on-sale-peak 47.16 3014753 14663 56.28 85.9 68.3 2000000 0 true 0 0 | 0.69 8.5 24.12/47.16 15.43/80.02
new1 on-sale-peak 80.08 3027257 13338 90.72 640.3 39.1 2000000 0 true 0 0 3095069 78.0 0.0 0 0 0 0 0 0 8.90 0.4 108 29.2 0.1 | 0.67 7.1 26.56/80.08 26.18/157.82
new2 on-sale-peak 329.80 3020544 8055 364.97 2547.8 282.7 2000000 0 true 0 0 3349825 327.2 1067.8 0 0 0 0 0 1833 619.12 13.5 109 34.4 9.4 | 0.58 6.3 152.01/329.80 160.33/398.61
new3 on-sale-peak 69.87 3028430 12579 81.91 593.4 48.6 2000000 0 true 0 0 3089919 68.0 0.0 0 0 0 0 0 0 13.24 0.4 108 29.5 0.4 | 0.70 7.0 31.64/69.87 28.23/186.59
old1 busy-clients-peak rc3 2369.77 1631097 6726 4004.31 4575.1 961.5 2000000 0 false 0 0 | 0.59 9.7 656.10/2369.77 1069.88/inf
old2 busy-clients-peak 760.83 3002508 8762 1049.47 1468.6 546.4 2000000 0 true 0 0 | 0.72 7.3 434.37/760.83 271.71/772.37
old3 busy-clients-peak rc3 3837.09 1326340 8355 4747.98 inf 681.4 2000000 0 false 0 0 | 0.57 9.8 905.50/3837.09 1042.33/1467.76
new1 busy-clients-peak 462.66 2981701 7764 931.19 2856.3 284.7 2000000 0 true 0 0 3339544 432.5 1641.9 0 0 0 0 206 1753 512.35 10.8 115 50.7 0.0 | 0.36 5.1 272.37/462.66 142.60/380.97
new2 busy-clients-peak rc3 1138.31 2308702 5594 1258.97 4182.3 1179.2 2000000 0 false 0 0 2686122 592.8 2016.0 0 0 1 0 2569 2181 1348.52 32.7 131 33.9 11.8 | 0.53 6.5 325.23/1138.31 285.47/1040.36
new3 busy-clients-peak 395.65 2959921 8476 823.68 2924.0 276.8 2000000 0 true 0 0 3136757 386.4 1137.0 0 0 0 0 2856 1990 706.87 12.2 113 52.1 0.3 | 0.61 6.1 221.21/395.65 135.82/895.49
old1 sustained-grants 191.75 3013614 6993 244.37 332.1 0.0 23999099 0 true 0 0 | 0.95 55.1 35.50/191.75 84.33/257.32
old2 sustained-grants 56.78 3015644 8263 80.04 110.4 0.0 23992972 0 true 0 0 | 0.82 43.3 30.10/56.78 61.74/112.83
old3 sustained-grants rc3 inf 1597305 11841 inf inf 0.0 20943896 552305 false 0 0 | 0.94 46.8 2364.80/inf 1221.39/inf
new1 sustained-grants 71.32 3001548 14153 90.09 123.9 0.0 23992147 0 true 0 0 3017244 69.2 0.0 0 0 0 0 0 0 0.00 nan 448 19.5 0.1 | 0.74 40.3 30.12/71.32 45.53/85.50
new2 sustained-grants rc3 842.98 2955009 10821 1245.55 2404.8 0.0 23994639 0 false 0 0 2988225 442.4 566.0 0 0 0 0 1062 0 0.00 nan 464 30.4 19.7 | 0.79 34.8 129.51/842.98 133.50/425.67
new3 sustained-grants 82.36 3014201 13755 97.55 118.2 0.0 23993450 0 true 0 0 3027066 80.4 0.0 0 0 0 0 0 0 0.00 nan 455 19.8 1.5 | 0.74 38.8 33.41/82.36 49.10/89.33
old1 half-reads 240.12 2947786 12523 285.43 324.6 0.0 4497030 0 true 0 0 | 0.57 11.2 32.50/240.12 86.22/310.58
old2 half-reads 307.79 2914828 11614 360.21 426.6 0.0 4501169 0 true 0 0 | 0.59 10.8 46.15/307.79 118.80/449.85
old3 half-reads 461.79 2921580 11567 517.12 594.3 0.0 4503526 0 true 0 0 | 0.60 9.6 108.94/461.79 228.89/610.40
new1 half-reads 73.22 2974625 16249 132.79 244.2 0.0 4501805 0 true 0 0 3010469 71.1 0.0 0 0 0 0 0 0 0.00 nan 143 20.6 0.2 | 0.59 11.7 25.34/73.22 49.10/96.24
new2 half-reads 320.08 2801818 10905 468.06 1168.5 0.0 4497586 0 true 0 0 2991032 315.1 380.9 0 0 0 0 450 0 0.00 nan 146 25.3 16.5 | 0.42 9.0 109.13/320.08 151.72/314.42
new3 half-reads 126.75 2961321 14332 157.86 214.2 0.0 4498091 0 true 0 0 3022058 124.6 0.0 0 0 0 0 0 0 0.00 nan 144 21.7 1.9 | 0.57 9.8 46.41/126.75 74.10/139.96
old1 many-sales inf 1395993 11127 inf inf 896.1 6430667 15662 true 0 0 | 0.98 31.9 1030.01/inf 1009.67/1519.12
old2 many-sales rc3 inf 810823 7712 inf inf 1017.8 6279411 141320 false 0 0 | 0.93 40.8 2818.33/inf 1605.33/inf
old3 many-sales inf 1123218 9086 inf inf 977.1 6361468 63420 true 0 0 | 0.91 33.9 1428.83/inf 1042.52/1623.05
new1 many-sales 356.85 2912350 9031 432.48 829.1 550.0 6470150 0 true 0 0 3026046 354.6 271.5 0 0 0 0 0 0 0.00 nan 173 27.6 0.3 | 0.73 20.6 149.66/356.85 212.03/407.11
new2 many-sales rc3 3169.18 1839156 6952 3629.17 4187.4 766.5 6467189 0 false 0 0 1771596 1069.7 1585.4 0 0 0 0 5787 0 0.00 nan 181 31.5 12.5 | 0.80 21.8 689.99/3169.18 543.60/970.15
old1 kill-shard-leader 265.70 2994280 6206 319.17 380.9 204.2 12000000 0 true 0 0 | 0.99 21.9 40.20/265.70 90.69/366.40
old2 kill-shard-leader 826.97 2618998 7287 1371.32 2018.5 412.0 12000000 0 true 0 0 | 1.05 22.1 127.19/826.97 265.80/795.10
old3 kill-shard-leader 79.97 3009288 8904 94.21 136.9 60.2 12000000 0 true 0 0 | 0.97 22.0 30.68/79.97 67.55/134.54
new1 kill-shard-leader 49.74 2856565 13871 64.07 700.0 53.0 12000000 0 true 0 0 2863438 47.7 269.1 0 0 1 0 0 647 0.00 630.3 324 24.9 0.5 | 0.99 23.2 22.98/49.74 38.84/80.20
new2 kill-shard-leader 221.69 2881956 13124 286.58 1037.3 132.9 12000000 0 true 0 0 2885057 219.1 473.0 0 0 1 0 0 797 0.00 nan 338 27.3 13.5 | 1.00 21.2 75.42/221.69 88.11/200.80
old1 max-rate 1501.64 7673309 16784 1603.43 2281.6 0.0 32495391 0 true 0 0 | 0.82 56.8 430.29/1501.64
new1 max-rate rc3 1389.89 8109672 11088 1982.93 3324.9 0.0 32498446 0 false 0 0 7480834 694.7 876.8 0 0 0 0 0 0 0.00 nan 292 174.8 0.2 | 0.56 46.6 331.24/1389.89
new2 max-rate rc3 3134.96 6068873 10410 3948.96 4912.5 0.0 32500713 0 false 0 0 5717628 1491.5 1735.6 0 0 0 0 0 0 0.00 nan 292 158.7 10.1 | 0.51 50.3 899.54/3134.96
on-sale-peak traces (p50/p99):
new1 gateway_queue 0.3/2.5 gateway_link 2.2/5.5 combiner_queue 1.1/13.7 combiner_link 1.4/10.1 shard_queue 0.3/9.6 shard_commit 3.3/11.7 shard_report 0.0/0.5 root_link 0.7/1.1 root_commit 2.1/2.7 root_answer 0.0/0.0 shard_answer 0.2/0.7 combiner_answer 4.3/2.3 traced 16.0/60.4 client 10.5/19.7
new3 gateway_queue 0.4/2.7 gateway_link 2.3/4.0 combiner_queue 1.1/2.2 combiner_link 1.7/9.7 shard_queue 0.3/5.1 shard_commit 3.7/16.8 shard_report 0.0/0.2 root_link 0.8/6.0 root_commit 2.2/2.7 root_answer 0.0/0.0 shard_answer 0.2/1.5 combiner_answer 5.5/0.9 traced 18.2/51.8 client 13.5/18.1
```

## Series 3 (with the Valkey comparison): commit 9977b1a, no comparison
**One violation: busy-clients-http, run 1, late_alarm** (exit 1; the run was also invalid). Only this end of its output fitted in the 2,000 characters:
```
INVALID the generator sent over 1% of the requests more than 9 ms behind schedule
cluster 0 elections; steal time 0.5%; from 1 s after the alarm, 46.2% of the claims reached the tree
ledger 2000000 of 2000000 seats granted, 0 gaps, 0 unconfirmed
check FAILED: 1 violations in 9589118 attempts and 0 reads
 1 x late_alarm
 late_alarm: sale load-63cefefc-0: sold out by 4918132 us, but gateway-346 had not fired by 7017356 us
```
Its run 2 had alarm_ms 1965. rc3 = invalid (generator behind schedule).
Overrides: idle lead-in 4 s; on-sale-holds phases 4, 3, 7, 8, 1 s with the kill at 9 s; kill-*/pause-* 3.5 s with the fault at 1.2 s (no sell-out);
on-sale-peak at 1 million/s for 2.5 s and 2 million/s for 2 s; new-connections* 4 s; gateways-100 6 s; low-rate-800 5 s; mixed-sales, valkey-comparison and Valkey 3 s;
open-connections 6 s with linger_ms=5000 (about 18,750 open; the hard open-file limit is 20,000). Not run (time): run 3 of valkey-comparison, Valkey and open-connections.
vCPU seconds withheld: first list (holds to on-sale-peak) 28.5, 22.0, 13.1; second list 4.7, 6.1, 4.1.
Columns as in series 1 (on-sale-holds appends offer_p99_ms and offer_event_p99_ms after steal_percent), then: peak cores of the busiest shard replica (s) and gateway (g),
granted p50/p99, reads p50/p99, CPU s of all nodes.
```
on-sale-holds rc3 309.89 2788773 11358 379.01 4327.1 553.6 2000000 0 false 0 0 1365390 304.0 2517.8 0 0 1 0 0 8286 1436.48 5.7 149 35.5 2.7 59.4 114.4 | s1.01 g0.09 90.93/309.89 76.88/705.27 cpu354.6
on-sale-holds rc3 205.27 2923403 12129 337.32 2433.5 366.9 2000000 0 false 0 0 1364870 193.7 1318.3 0 0 1 0 0 3340 545.89 3.3 145 36.4 0.3 38.8 82.7 | s0.81 g0.10 68.77/205.27 51.77/467.42 cpu360.3
on-sale-holds rc3 202.51 2806180 12656 274.45 3727.2 408.7 2000000 0 false 0 0 1370758 184.9 2272.3 0 0 1 0 0 6727 1140.70 5.3 146 37.5 1.3 66.0 138.4 | s0.77 g0.11 90.11/202.51 79.99/562.32 cpu352.7
kill-root-leader 97.67 2977971 13574 112.37 127.9 0.0 10495268 0 true 0 0 3015761 95.6 0.0 0 0 1 0 0 0 0.00 nan 241 19.3 1.4 | s0.74 g0.05 41.79/97.67 57.27/108.40 cpu67.2
kill-root-leader 42.14 3009147 14865 51.42 70.6 0.0 10497592 0 true 0 0 3024883 40.0 0.0 29 0 1 0 0 0 0.00 nan 235 19.2 0.9 | s0.77 g0.04 21.42/42.14 35.38/59.34 cpu66.5
kill-root-leader 63.27 3003855 14015 79.07 99.4 0.0 10500969 0 true 0 0 3039726 61.2 0.0 0 0 1 0 0 0 0.00 nan 232 19.2 0.2 | s0.73 g0.04 24.31/63.27 39.21/83.69 cpu66.1
kill-combiner 64.88 2995759 14847 75.33 94.8 0.0 10501817 0 true 0 0 3038617 63.0 0.0 0 0 0 0 69 0 0.00 nan 235 19.2 0.4 | s0.73 g0.05 31.30/64.88 46.85/76.96 cpu65.9
kill-combiner 40.39 3007195 13943 48.90 70.2 0.0 10499921 0 true 0 0 3027690 38.2 0.0 0 0 0 0 63 0 0.00 nan 234 19.2 0.7 | s0.74 g0.04 22.30/40.39 37.10/57.58 cpu65.5
kill-combiner 35.84 3013433 14409 42.06 66.7 0.0 10498581 0 true 0 0 3037843 33.6 0.0 0 0 0 0 1437 0 0.00 nan 232 19.2 0.2 | s0.75 g0.04 21.04/35.84 35.58/52.06 cpu65.5
pause-shard-leader 250.92 2996834 14311 295.18 314.8 0.0 10496780 0 true 0 0 3038966 248.9 0.0 0 0 1 0 0 0 0.00 nan 265 20.8 0.5 | s0.81 g0.05 30.84/250.92 45.93/239.16 cpu66.1
pause-shard-leader 215.78 3007809 14603 261.49 445.1 0.0 10496257 0 true 0 0 3028528 213.8 62.5 0 0 1 0 0 0 0.00 nan 260 21.1 0.7 | s0.77 g0.05 22.60/215.78 37.12/205.27 cpu66.6
pause-shard-leader 290.01 3008832 13973 351.26 380.8 0.0 10498481 0 true 0 0 3030312 288.1 0.0 0 0 1 0 0 0 0.00 nan 267 21.1 0.9 | s0.75 g0.05 23.67/290.01 38.23/249.91 cpu66.3
kill-shard-leader 71.06 2991553 13405 87.41 114.0 0.0 10498924 0 true 0 0 3042303 69.0 0.0 0 0 1 0 0 0 0.00 nan 277 19.2 2.2 | s1.00 g0.05 30.10/71.06 45.18/86.30 cpu66.5
kill-shard-leader 55.77 2991158 14293 75.30 104.1 0.0 10496406 0 true 0 0 3005729 53.7 0.0 0 0 1 0 0 0 0.00 nan 280 19.4 1.6 | s1.01 g0.04 22.58/55.77 37.12/71.08 cpu66.1
kill-shard-leader 39.65 3007600 14871 51.04 66.8 0.0 10496268 0 true 0 0 3025615 37.5 0.0 0 0 1 0 0 0 0.00 nan 272 19.2 0.1 | s1.07 g0.04 19.66/39.65 33.88/56.91 cpu64.6
on-sale-peak@1M 32.47 997710 16184 47.49 113.8 63.5 2000000 0 true 0 0 1003816 29.7 0.0 0 0 0 0 0 0 0.00 nan 107 21.5 0.4 | s0.59 g0.04 16.14/32.47 24.75/61.14 cpu55.8
on-sale-peak@1M 49.84 986400 15996 63.81 186.9 63.7 2000000 0 true 0 0 991218 47.7 0.0 0 0 0 0 0 0 0.00 nan 107 21.8 3.6 | s0.56 g0.03 20.31/49.84 34.12/66.26 cpu52.9
on-sale-peak@1M 31.74 999030 16081 44.62 86.0 48.8 2000000 0 true 0 0 1003248 29.6 0.0 0 0 0 0 0 0 0.00 nan 107 21.7 0.0 | s0.58 g0.03 15.14/31.74 22.44/49.34 cpu56.5
on-sale-peak@2M 30.00 2015614 15729 36.00 129.0 38.1 2000000 0 true 0 0 2041677 27.6 0.0 0 0 0 0 0 0 0.41 nan 107 22.2 0.1 | s0.65 g0.04 17.58/30.00 30.21/71.54 cpu42.8
on-sale-peak@2M 31.85 2012246 14888 37.40 279.2 45.6 2000000 0 true 0 0 2040535 29.5 0.0 0 0 0 0 0 0 0.00 nan 107 24.0 1.5 | s0.65 g0.04 19.01/31.85 35.65/120.23 cpu42.9
on-sale-peak@2M 26.88 2017270 16028 33.61 118.0 35.0 2000000 0 true 0 0 2036381 24.6 0.0 0 0 0 0 0 0 0.56 nan 107 22.2 0.0 | s0.65 g0.04 15.67/26.88 24.30/61.96 cpu42.9
new-connections 65.15 3761 4554 89.88 93.7 0.0 15059 0 true 0 0 3767 65.1 0.0 0 0 0 0 0 0 0.00 nan 77 18.9 0.0 | s0.23 g0.31 4.26/65.15 cpu5.9
new-connections 65.58 3744 4385 97.00 100.7 0.0 14995 0 true 0 0 3746 65.5 0.0 0 0 0 0 0 0 0.00 nan 77 18.9 0.0 | s0.23 g0.34 4.52/65.58 cpu6.4
new-connections 69.91 3774 4593 101.17 106.9 0.0 15116 0 true 0 0 3783 69.9 0.0 0 0 0 0 0 0 0.00 nan 77 19.0 0.0 | s0.22 g0.28 3.98/69.91 cpu5.7
new-connections-tls rc3 618.03 3710 2616 998.87 1251.5 0.0 14918 0 false 0 0 3819 618.0 0.0 0 0 0 0 0 0 0.00 nan 77 37.5 0.0 | s0.12 g1.99 18.96/618.03 cpu10.5
new-connections-tls rc3 inf 3002 2296 inf inf 0.0 14765 0 false 0 0 3076 1127.5 0.0 0 0 0 0 0 0 0.00 nan 77 51.4 0.0 | s0.11 g1.98 142.77/inf cpu12.5
new-connections-tls rc3 1667.95 3584 2602 2126.40 2268.3 0.0 15033 0 false 0 0 3653 1666.4 0.0 0 0 0 0 0 0 0.00 nan 77 38.4 0.0 | s0.12 g1.99 19.94/1667.95 cpu11.1
open-connections rc3 49.61 3788 4468 84.26 91.1 0.0 22741 0 false 0 0 3788 46.1 0.0 0 0 0 0 0 0 0.00 nan 80 80.3 0.0 | s0.24 g0.55 4.29/49.61 cpu9
open-connections rc3 47.69 3764 4451 75.46 80.0 0.0 22600 0 false 0 0 3766 42.8 0.0 0 0 0 0 0 0 0.00 nan 80 80.3 0.0 | s0.23 g0.57 4.30/47.69 cpu9.1
gateways-100 11.45 378701 12721 12.90 20.5 5.0 2000000 0 true 0 0 379130 10.3 0.0 0 0 0 0 0 0 0.00 nan 195 19.4 0.0 | s0.72 g0.04 7.50/11.45 13.10/18.44 cpu27.5
gateways-100 11.76 378362 12250 13.32 23.9 6.0 2000000 0 true 0 0 378983 10.5 0.0 0 0 0 0 0 0 0.00 nan 195 19.4 0.1 | s0.79 g0.03 7.69/11.76 13.24/19.19 cpu28.1
gateways-100 11.77 378205 12490 13.21 18.8 6.3 2000000 0 true 0 0 378514 10.5 0.0 0 0 0 0 0 0 0.00 nan 195 19.4 0.0 | s0.78 g0.03 7.55/11.77 12.67/17.92 cpu26.6
low-rate-800 3.60 100 2403 4.26 4.3 0.0 500 0 true 0 0 101 3.6 0.0 0 0 0 0 0 0 0.00 nan 75 19.2 0.0 | s0.03 g0.00 1.96/3.60 cpu5
low-rate-800 4.04 101 2419 6.80 6.8 0.0 503 0 true 0 0 100 4.0 0.0 0 0 0 0 0 0 0.00 nan 75 19.2 0.0 | s0.04 g0.00 2.15/4.04 cpu5.5
low-rate-800 4.25 98 2501 5.21 5.2 0.0 492 0 true 0 0 99 4.2 0.0 0 0 0 0 0 0 0.00 nan 75 19.2 0.0 | s0.04 g0.00 2.15/4.25 cpu5.4
busy-clients-22-cores rc3 772.44 2111551 6517 1588.13 3742.0 1059.7 2000000 0 false 0 0 2421815 748.8 1912.7 0 0 0 0 49438 2283 1209.46 22.7 126 38.0 0.1 | s0.49 g0.05 405.06/772.44 313.37/811.84 cpu49.2
busy-clients-22-cores rc3 843.35 2042338 7193 1517.93 4056.3 636.4 2000000 0 false 0 0 2314151 813.3 1793.3 0 0 0 0 24040 2296 1286.06 14.6 121 35.7 0.1 | s0.52 g0.07 408.18/843.35 331.35/880.45 cpu49.6
busy-clients-22-cores rc3 732.15 2605266 5383 1244.67 3785.3 1115.6 2000000 0 false 0 0 2993131 708.5 1648.4 0 0 0 0 15743 1846 1074.47 55.4 120 40.1 0.0 | s0.41 g0.05 355.70/732.15 273.24/898.36 cpu48.4
busy-clients-http rc1 930.85 2851665 11622 1436.66 3400.0 2099.2 2000000 0 false 1 0 3294809 887.1 2351.5 0 0 0 0 0 1693 622.98 46.2 114 66.2 0.5 | s0.58 g0.17 244.64/930.85 cpu57
busy-clients-http rc3 1032.02 2823124 9701 1394.05 3535.6 1965.3 2000000 0 false 0 0 3245537 1014.1 2515.1 0 0 0 0 0 1688 719.84 54.6 116 63.8 0.5 | s0.67 g0.16 365.22/1032.02 cpu57.8
busy-clients-http rc3 1071.30 2833909 10035 1283.92 3539.4 902.5 2000000 0 false 0 0 3292979 1035.2 2296.4 0 0 0 0 0 1572 602.72 94.8 123 87.7 0.5 | s0.70 g0.23 363.64/1071.30 cpu59.1
mixed-sales 331.37 2749792 12981 770.42 984.0 0.0 5402556 0 true 0 0 2947512 317.4 383.2 0 0 0 0 0 0 0.00 nan 243 27.4 1.7 | s0.85 g0.10 159.38/331.37 198.56/301.82 cpu63.3
mixed-sales 445.23 2672368 12225 692.68 1510.2 0.0 5401881 0 true 0 0 2903495 427.2 467.7 0 0 0 0 9 0 0.00 nan 247 29.6 1.6 | s0.80 g0.10 221.80/445.23 229.21/345.81 cpu67.5
mixed-sales 326.50 2875741 11885 395.88 1049.3 0.0 5395901 0 true 0 0 2983098 323.6 347.1 0 0 0 0 0 0 0.00 nan 245 28.4 0.7 | s0.88 g0.10 148.66/326.50 201.00/318.82 cpu62.3
valkey-comparison 144.05 3447982 8796 252.19 268.4 0.0 10495561 0 true 0 0 3461828 141.7 0.0 0 0 0 0 0 0 0.00 nan 184 67.8 0.2 | s0.53 g0.71 16.78/144.05 cpu37.6
valkey-comparison 36.35 3480903 8897 58.40 70.4 0.0 10502810 0 true 0 0 3498697 33.0 0.0 0 0 0 0 0 0 0.00 nan 185 30.3 0.2 | s0.53 g0.70 16.23/36.35 cpu37.4
Valkey claims_per_second=352013 p99_ms=109.56 claims_per_cpu_second=209739
Valkey claims_per_second=340525 p99_ms=140.29 claims_per_cpu_second=201646
```
Claims per CPU second: 279,000 and 281,000, which is 1.33 and 1.39 times Valkey's.
A shard leader's CPU per claim was not measured directly. The busiest replica's peak cores over a shard's rate give an upper estimate:
0.91 us in valkey-comparison (both runs); in max-rate (call 2) 0.69 us for new1 and 1.07 us for old1.

## Series 4: 59e1d26 alternating with 506d7f0

Series 1 to 3 led to three changes: [admission](flow-control.md), [the filter's transfer](winners-filter.md) and
[pinned leaders](core-placement.md). `on-sale-peak` then had a p99 of 32, 34 and 32 ms against 67, 44 and 43, with at most 0.5% steal.

## Series 5: choosing the scenarios' shapes

Granted p99 in ms, with the steal percentage in parentheses. The idle lead-in is 3 s, and most loads last 1.5 to 3 s.

| Scenario and commit | 4 shards | 6 shards |
|-|-|-|
| `on-sale-peak`, fd0b2e9 | 68, 45, 25, 24, 26, 27 (0.1 or less) | |
| `on-sale-peak`, 5d7001e | 68 (0.9), 27 (0.2), 39 (0.4) | 49, 48, 40 (0.2) |
| `on-sale-peak`, 5833880, unshortened | 54 (0.8); 0.1.0 had 83 (1.2) | |
| `sustained-grants`, 5d7001e | 28 (0.2) | 125 (0.8) |
| `many-sales`, fd0b2e9 | 72 (0.1) | 154 (0.1) |

On one machine 4 shards are faster, so `many-sales` no longer asks for 6. The first run of 800 gateways on each new machine was its slowest,
which we did not explain. `max-rate` reached 8.6 million/s at 1,014 (invalid, 1.4) with 12 gateways and 10 shards, and 9.7 million/s at 198
(0.4) with 16 and 6, which it now has.

At 7.5 million/s offered, one shard served 2.8 million/s with 10 cores for it, the root and the combiners; 2.4 with 3, 2.0 with 2 and 0.6 with 1.
With one core for its replicas and three for the rest it served 1.0, so the `offered` scenarios became multiples of 1 million/s. That single run
was too low: the same setup served 1.2 to 1.5 on later machines, where `offered-10x` is as little as 6.5 times the capacity.
With 12 million/s and retries, the slow machine served 0.74 million/s, with an attempt p99 of 1,570 (invalid, 0.3).

## Series 6: commit 0e9c1c7

These are all runs behind the manual of 0.2.0, on one machine within 37 minutes. None had a violation or an unexpected exit, and only the
baseline ended with gaps. Unless a row says otherwise, idle lead-ins last 3 s, and `kill-*` and `pause-*` last 3.5 s with the fault at 1.2 s.

### Alternating with earlier versions

`base` is c45913c and `old` is 59e1d26, each with its own generator. `peak` is `on-sale-peak`, unshortened. `sustained` lasts 5 s, `sustained20` 20 s, and
`many` and `half` 3 s. `G`, `S` and `R` are the p50/p99 of granted claims, sold-out claims and reads. `rc3` is an invalid run, `msg` the peak messages/s,
`late` the late sold-out p99, `arec` the alarm recovery, `el` the elections, `gmb` a gateway's MB, `cores` the busiest replica's peak, and `st` the steal percentage.

```
base:peak rc3 G989.0/inf S1907.9/inf Rinf/inf rate1044k msg10883 stallinf alarm713 gaps12 st0.0
old:peak G27.4/56.4 S13.9/23.6 R13.9/101.8 rate3017k msg14723 stall98 alarm54 gmb16.0 st0.0
peak G15.3/30.1 S2.6/21.8 R2.9/30.7 rate3028k msg13399 stall65 alarm45 late4.48 gmb23.1 st0.0
base:peak rc3 G1145.7/3314.9 S1604.4/3492.1 Rinf/inf rate1040k msg10354 stall4650 alarm534 st0.1
old:peak G26.2/46.8 S14.1/24.8 R14.8/79.5 rate3014k msg14483 stall86 alarm60 gmb16.0 st0.0
peak G15.3/23.2 S2.6/21.2 R2.9/26.0 rate3027k msg13445 stall66 alarm47 late4.51 gmb23.1 st0.0
base:peak rc3 G1911.7/inf S2002.1/inf Rinf/inf rate881k msg9957 stallinf alarm1110 gaps176 st0.3
old:peak G22.8/60.7 S14.0/23.2 R14.0/80.0 rate3015k msg14661 stall85 alarm48 gmb16.0 st0.0
peak G16.7/26.5 S2.7/23.3 R3.2/29.5 rate3027k msg13532 stall78 alarm55 late4.83 gmb23.0 st0.1
old:sustained G31.8/59.1 R74.3/125.1 msg7234 stall108 st0.1
sustained G17.0/27.8 R18.1/32.2 msg15684 stall48 gmb19.4 cores0.79 st0.3
old:sustained G28.0/47.9 R56.7/93.3 msg7795 stall91 st0.3
sustained G19.5/36.3 R20.7/43.6 msg15229 stall75 gmb20.2 cores0.79 st1.2
old:sustained G25.1/42.3 R50.1/81.7 msg8575 stall81 st0.0
sustained G20.3/43.5 R21.9/44.8 msg15497 stall95 gmb19.4 cores0.77 st2.6
sustained20 G20.0/40.9 R21.6/47.6 msg15357 stall94 st2.4
old:busy G287.6/608.3 S29.5/414.7 stall791 alarm272 st0.1
busy G47.6/102.2 S11.7/88.5 stall293 alarm103 late65 st1.0
old:busy G236.0/659.0 S36.8/547.7 stall1112 alarm442 st0.1
busy rc3 G37.0/239.9 S13.3/777.0 stall1539 alarm101 arec2291 late834 st0.1
old:busy G217.3/517.4 S31.6/400.7 stall660 alarm308 st0.1
busy rc3 G42.9/123.7 S15.4/773.1 stall1314 alarm525 arec2166 late868 st0.1
old:many G190.0/629.5 alarm499 st0.1
many G31.3/66.3 alarm116 st0.3
old:many G176.8/424.8 alarm442 st0.1
many G33.0/149.3 alarm255 st0.3
old:many G191.3/481.2 alarm363 st0.0
many G34.2/69.9 alarm88 st0.3
old:half G39.0/85.2 R106.4/158.7 st2.8
half G24.3/54.0 R38.6/69.3 msg16035 st1.0
old:half G30.5/56.7 R82.9/118.8 st0.1
half G26.9/58.4 R39.9/72.0 msg15727 st3.1
old:half G29.2/54.2 R79.7/113.9 st0.0
half G21.7/47.3 R35.2/60.9 msg16307 st0.2
old:killshard G30.1/63.4 stall98 st0.4
killshard G18.3/31.8 stall72 el1 st1.1
old:killshard G26.6/80.2 stall123 st0.1
killshard G17.1/33.0 stall57 el1 st0.3
old:killshard G25.6/49.2 stall92 st0.1
killshard G16.9/28.5 stall51 el1 st0.2
old:pauseshard G28.5/250.5 stall307 st0.1
pauseshard G21.3/199.2 stall232 el1 st1.8
old:pauseshard G30.9/307.5 stall373 st0.4
pauseshard G17.7/188.6 stall223 el1 st0.1
old:pauseshard G25.4/281.3 stall356 st0.0
pauseshard G19.4/195.1 stall232 rec60 el1 st1.0
```

### Without a comparison

Times are in ms, the steal percentage is in parentheses, and † marks an invalid run. A shard leader's CPU per claim is the busiest replica's peak
cores over a shard's mean rate, which is an upper estimate: 0.56 to 0.71 µs in `max-rate`, and 1.0 in `sustained-grants`.

| Scenario | Figures | Run 1 | Run 2 | Run 3 |
|-|-|-|-|-|
| `offered-1x`, 3 s | load_goodput in thousands, attempt p99, peak MB | 998, 20, 248 (0.0) | 1,000, 21, 248 (0.0) | 1,001, 13, 247 (0.0) |
| `offered-1x-retries`, 3 s | The same | 1,000, 12, 248 (0.0) | 999, 17, 248 (0.1) | 1,001, 16, 248 (0.0) |
| `offered-2x`, 3 s | The same, then the slowest refusal | 1,416, 600, 362, 697 (0.0) | 1,450, 582, 366, 631 (0.1) | 1,543, 577, 400, 690 (0.0) |
| `offered-2x-retries`, 3 s | The same | 1,452, 604, 456, 694 (0.0) | 1,351, 673, 447, 745 (0.0) | 1,349, 593, 453, 665 (0.0) |
| `offered-5x`, 3 s | The same | 1,259, 650, 328, 716 (0.1) | 1,476, 631, 371, 712 (0.0) | 1,452, 589, 358, 709 (0.0) |
| `offered-5x-retries`, 3 s | The same | 1,248, 585, 481, 747 (0.1) | 1,308, 596, 496, 695 (0.1) | 1,366, 584, 518, 674 (0.0) |
| The same with `ignore_retry_after` | The same | 1,250, 567, 352, 636 (0.1) | 1,399, 522, 391, 616 (0.0) | 1,380, 512, 377, 561 (0.0) |
| `offered-10x`, 3 s | The same | 1,276, 636, 331, 767 (0.1) | 1,273, 582, 333, 665 (0.1) | 1,306, 562, 321, 678 (0.0) |
| `offered-10x-retries`, 3 s | The same | 1,177, 927, 491, 1,150 (0.5) | 1,078, 952, 467, 1,079 (3.0) | 1,248, 880, 519, 1,026 (0.0) |
| `kill-root-leader` | Stall | 63 (1.1) | 67 (1.6) | 62 (1.2) |
| `kill-combiner` | Stall, peak_undelivered | 55, 0 (0.5) | 52, 351 (0.2) | 62, 700 (1.6) |
| `pause-root-leader` | Stall | 247 (2.3) | 238 (0.3) | 235 (3.4) |
| `pause-combiner` | Stall | 230 (1.8) | 243 (5.1) | 273 (7.7) |
| `recover-pause-roots`, 8 s | Recovery; its goodput and peak_undelivered in thousands | 1,670, 6,246, 408 (0.1) | 1,400, 6,710, 401 (0.0) | 1,550, 6,482, 414 (0.1) |
| `recover-starvation`, 11 s | The same | 2,180, 1,215, 6 (0.0) | 1,720, 1,307, 2 (0.0) | 2,200, 1,180, 10 (0.0) |
| `recover-busy-host`, 6 s, pause at 1.5 s | p99, stall | 206, 297 (2.0) | 236, 530 (0.7) | 247, 357 (0.9) |
| `on-sale-18-cores` | p99, alarm, late sold-out p99 | 166, 156, 25 (0.0) | 205, 223, 48 (0.2) | 169, 138, 57 (0.1) |
| `slow-leader-disk`, 4 s | Recovery | 340 (0.0) | 270 (0.0) | 270 (0.0) |
| The same with 30 ms | Recovery | 270 (0.0) | 260 (0.0) | 260 (0.0) |
| The same with 400 ms | Recovery | 270 (0.0) | 270 (0.0) | 270 (0.0) |
| `crossed-cuts` | Recovery | 300 (0.0) | 300 (0.0) | 290 (0.0) |
| `after-alarm-shards-paused`, 4 s, pause for the last 2 | Late sold-out p99 | 1,211 (3.0) | 1,301 (0.1) | 1,255 (0.4) |
| `busy-clients-sustained`, 3 s | p99 | 106 (0.8) | 91 (0.3) | 103 (0.4) |
| `busy-clients-22-cores` | p99, alarm, alarm recovery | 387, 906, 1,942 † (0.0) | 442, 1,056, 1,828 † (0.0) | 530, 1,326, 1,789 † (0.0) |
| `busy-clients-http` | The same | 1,042, 1,352, 1,713 † (0.1) | 1,011, 1,592, 1,688 † (0.1) | 1,146, 1,186, 1,916 † (0.6) |
| `new-connections`, 3 s | p99, the gateway's cores | 6.6, 0.32 (0.0) | 5.9, 0.27 (0.0) | 6.7, 0.35 (0.0) |
| `new-connections-tls`, 3 s | The same | 1,083, 1.99 (0.0) | 220, 1.81 (0.0) | 195, 1.78 (0.0) |
| `open-connections`, 6 s, `linger_ms` = 5000 | p99, the gateway's MB | 6.5, 82 (0.0) | 6.4, 82 (0.0) | 6.7, 82 (0.0) |
| `mixed-sales`, 3 s | p99 of claims, of reads | 147, 188 (2.2) | 195, 248 (0.1) | 153, 196 (2.6) |
| `max-rate`, 3 s | Rate in thousands, p99, the busiest replica's peak cores | 9,549, 218, 0.96 (0.2) | 7,913, 1,922, 0.93 (0.3) | 9,932, 162, 0.92 (0.3) |
| `valkey-comparison`, 3 s, 10.5 million claims | p99, CPU s | 57, 34.9 (1.3) | 442, 35.6 (0.1) | 29, 35.4 (0.2) |
| Valkey, 3 s | Claims/s, claims per CPU second | 344,658, 208,917 (0.0) | 322,147, 189,533 (0.0) | 321,752, 198,248 (0.0) |
| `on-sale-peak` at 1 million/s, 2.3 s | p50, p99 | 23.8, 44.6 (4.2) | 15.8, 34.5 † (0.1) | 16.6, 38.3 † (0.9) |
| `on-sale-peak` at 2 million/s, 1.5 s | p50, p99 | 17.7, 37.5 (0.8) | 15.1, 33.7 (0.0) | 15.7, 24.9 (0.5) |
| `on-sale-holds`, phases of 3, 3, 7, 8 and 1 s, kill at 8 s | p99, offer, event, alarm recovery | 286, 37, 87, 7,671 † (1.7) | 148, 13, 37, 8,531 † (0.2) | 261, 46, 93, 8,510 † (4.3) |
| `bench/large_ledger/small_sales` | Each replica's MB before and after | 91.5 to 85.0, 78.2 to 85.6, 77.7 to 83.6 (0.0) | | |

## Commit 5f37541

Two fixes off the claim path followed 0e9c1c7. These were the first runs on a new machine, alternating with 0.1.0. Earlier series also
had their slowest runs first, but we did not establish why this one is slower than that of 0e9c1c7.

| | 0.1.0 | 0.2.0 |
|-|-|-|
| `on-sale-peak`: granted p99 | 60, 57, 59 | 39, 41, 56 |
| Alarm | 59, 49, 55 | 67, 96, 49 |
| CPU seconds withheld during the whole run | 2.8, 3.8, 4.6 | 1.9, 3.2, 3.0 |

`offered-10x` at 15.4 million/s for 3 s: goodput 1.37, 1.26, 1.12 million/s; granted p99 per attempt 494, 547, 486; slowest refusal 611, 607, 549;
steal 0.2, 0.4, 4.6%; valid, without a gap.
