# The figures of version 6's release

These are all the runs behind [the manual's page](../docs/performance.md), which has the method. The code is 20d10ea6. None was repeated or left out.

## Real conditions

Each case's three runs stand in order. Every audit was clean, no node exited and no order was lost. `R5`'s loads lasted 30 s.

The three rounds took 181, 180 and 236 s, and the host withheld 6, 9 and **2,988 s** of CPU. The third still counts. It shows that a plain cascade suffers from a lack of CPU, since late checks are made again, and that a guarded one hardly does.

| Case | Seed | Chain and market | p99, ms | The ideal's | Fees over the ideal's | Calls an order | Share of the rate | Landed a second | Gas over the ideal's | Over a bare batch's |
|---|---|---|---|---|---|---|---|---|---|---|
| `R2` | 3157716383 | Ethereum, `cliff` | 72029 | 108000 | 0.388 | 0.666 |  | 20.8 | 0.554 | 1.297 |
| | | Base, `drift` | 11074 | 18800 | 0.315 | 0.206 |  | 1003 | 0.535 | 1.306 |
| | | Arbitrum, `rival` | 18057 | 40500 | 0.19 | 0.231 |  | 625 | 0.533 | 1.316 |
| `R2` | 2944519608 | Ethereum, `waves` | 60111 | 108000 | 0.416 | 0.617 |  | 25 | 0.554 | 1.296 |
| | | Base, `waves` | 11234 | 18800 | 0.332 | 0.184 |  | 1004 | 0.535 | 1.306 |
| | | Arbitrum, `cliff` | 16299 | 27000 | 0.13 | 0.22 |  | 682 | 0.534 | 1.316 |
| `R2` | 615808301 | Ethereum, `patient` | 72051 | 108000 | 0.287 | 0.945 |  | 20.8 | 0.555 | 1.297 |
| | | Base, `surge` | 11323 | 18800 | 0.551 | 0.197 |  | 996 | 0.535 | 1.306 |
| | | Arbitrum, `surge` | 17363 | 30000 | 0.159 | 0.223 |  | 640 | 0.533 | 1.316 |
| `r1-direct` | 475663018 | Ethereum, `cliff` | 108041 | 108000 | 1.074 | 13.8 | 1 | 13.9 |  |  |
| | | Base, `surge` | 128615 | 18800 | 0.829 | 9.087 | 0.723 | 86.9 |  |  |
| | | Arbitrum, `waves` | 110520 | 28250 | 0.096 | 8.482 | 0.809 | 101 |  |  |
| `r1-direct` | 49015448 | Ethereum, `cliff` | 108019 | 108000 | 1.056 | 13.1 | 0.9 | 12.5 |  |  |
| | | Base, `fade` | 119409 | 18800 | 0.643 | 9.089 | 0.776 | 93.4 |  |  |
| | | Arbitrum, `patient` | 114516 | 27500 | 0.064 | 8.403 | 0.779 | 97.6 |  |  |
| `r1-direct` | 1442831735 | Ethereum, `fade` | 108086 | 108000 | 1.058 | 13.5 | 0.999 | 13.9 |  |  |
| | | Base, `rival` | 157013 | 18800 | 0.825 | 10.5 | 0.593 | 71.3 |  |  |
| | | Arbitrum, `rival` | 145254 | 46500 | 9.24 | 10.5 | 0.792 | 76.9 |  |  |
| `r1-views` | 4216526642 | Ethereum, `cliff` | 120005 | 108000 | 1.077 | 5.109 | 0.9 | 12.5 |  |  |
| | | Base, `rival` | 66418 | 18800 | 0.851 | 4.238 | 0.746 | 168 |  |  |
| | | Arbitrum, `waves` | 58520 | 27000 | 0.184 | 4.057 | 0.81 | 190 |  |  |
| `r1-views` | 2844885572 | Ethereum, `patient` | 120016 | 108000 | 1.073 | 5.264 | 0.9 | 12.5 |  |  |
| | | Base, `cliff` | 65624 | 18800 | 0.72 | 4.117 | 0.757 | 171 |  |  |
| | | Arbitrum, `steady` | 58514 | 27750 | 0.163 | 3.93 | 0.817 | 192 |  |  |
| `r1-views` | 2132043473 | Ethereum, `patient` | 120035 | 108000 | 1.065 | 5.31 | 0.9 | 12.5 |  |  |
| | | Base, `drift` | 77064 | 18800 | 0.633 | 4.937 | 0.646 | 146 |  |  |
| | | Arbitrum, `surge` | 75107 | 33250 | 0.33 | 5.211 | 0.625 | 147 |  |  |
| `r4-guarded` | 791439209 | Base, `steady` | 10272 | 17000 | 0.365 | 1.334 |  |  | 0.547 | 1.335 |
| `r4-guarded` | 1302479650 | Base, `drift` | 9864 | 17000 | 0.491 | 1.335 |  |  | 0.546 | 1.334 |
| `r4-guarded` | 1762249033 | Base, `fade` | 9848 | 16600 | 0.542 | 1.237 |  |  | 0.547 | 1.335 |
| `r4-plain` | 1044585630 | Base, `rival` | 139605 | 17000 | 0.766 | 11.3 | 0.613 | 73.8 |  |  |
| `r4-plain` | 197091846 | Base, `patient` | 150010 | 17000 | 0.504 | 11.7 | 0.572 | 68.8 |  |  |
| `r4-plain` | 2986456671 | Base, `steady` | 173435 | 17000 | 0.718 | 13.7 | 0.493 | 59.3 |  |  |
| `r5-calm` | 3483666158 | Base, `fade` | 500 | 194 | 1.014 | 11.3 |  |  |  |  |
| `r5-calm` | 1800206137 | Base, `cliff` | 478 | 199 | 1.015 | 12.1 |  |  |  |  |
| `r5-calm` | 1858056432 | Base, `drift` | 1280 | 200 | 1.015 | 13.7 |  |  |  |  |
| `r5-guarded` | 3916992822 | Base, `rival` | 447 | 196 | 0.789 | 2.585 |  |  | 0.789 | 1.578 |
| `r5-guarded` | 1327608824 | Base, `drift` | 519 | 198 | 0.801 | 2.798 |  |  | 0.801 | 1.559 |
| `r5-guarded` | 3308570940 | Base, `surge` | 706 | 196 | 0.787 | 3.13 |  |  | 0.787 | 1.627 |
| `r5-stop` | 1532551383 | Base, `surge` | 201 | 200 |  |  |  |  |  |  |
| `r5-stop` | 124965033 | Base, `surge` | 202 | 200 |  |  |  |  |  |  |
| `r5-stop` | 3195863067 | Base, `drift` | 405 | 200 |  |  |  |  |  |  |
| `R6` | 1118810350 | Base, `steady` | 1506 | 199 | 0.942 | 18.9 |  | 5.1 | 0.941 |  |
| | | Arbitrum, `steady` | 2241 | 249 | 0.982 | 16.7 |  | 5.0 | 0.955 |  |
| `R6` | 2305730484 | Base, `steady` | 1446 | 197 | 0.96 | 18.5 |  | 4.9 | 0.959 |  |
| | | Arbitrum, `steady` | 1295 | 245 | 0.991 | 17.6 |  | 5.0 | 0.962 |  |
| `R6` | 3038436184 | Base, `steady` | 1641 | 198 | 0.976 | 19.5 |  | 4.8 | 0.975 |  |
| | | Arbitrum, `steady` | 1975 | 235 | 0.945 | 17.2 |  | 5.1 | 0.921 |  |
| `pools` | 2273423313 | Base, `waves` | 4427 | 6000 | 0.616 | 0.128 |  | 2548 | 0.619 | 1.15 |
| `pools` | 3832770551 | Base, `drift` | 4612 | 6000 | 0.433 | 0.15 |  | 2446 | 0.619 | 1.15 |
| `pools` | 4060769869 | Base, `surge` | 5073 | 6000 | 0.436 | 0.195 |  | 2223 | 0.62 | 1.152 |

| In ms | First | Second | Third |
|---|---|---|---|
| `r4-guarded`: urgent p99; slowest urgent; longest gap | 621; 957; 1,316 | 1,189; 1,189; 1,395 | 1,251; 1,251; 1,069 |
| `r4-plain`: the same | 1,545; 2,158; 1,500 | 1,805; 1,805; 1,804 | 2,915; 3,849; 2,597 |
| `r5-stop`: from the block to the send | 168 | 166 | 247 |
| `R6`: leaving the lane, on Base; on Arbitrum | 1,280; 1,422 | 1,198; 1,485 | 1,339; 1,647 |
| `R6`: blocks until a bracket is armed, on both | 2 | 2 | 3 |

Three things were not traced. The third `r1-direct` on Arbitrum paid 9.24 times the ideal's fees, perhaps because it was still sending long after the ideal had finished, while a rival lifted the fee.
`R2` on Base paid 0.55 of them in a surge. On Ethereum it took 0.62 to 0.95 calls an order, where only 1,500 orders share a minute of following and rechecks.

## Faults at the peak, and a large book

Three runs of `r4-guarded` on Base, with `--seconds 20`, ran side by side with three of `r3-book`. Together they used 23 of the 32 cores on average, and the host withheld 364 s. `R4`'s audits were clean, and it lost no order.

| Seed | Market | p99, ms | Urgent p99 | Slowest urgent | Longest gap | Calls an order |
|---|---|---|---|---|---|---|
| 4222369456 | `surge` | 13,274 | 1,769 | 1,931 | 3,148 | 0.70 |
| 2649416691 | `cliff` | 12,190 | 1,608 | 1,608 | 2,253 | 0.71 |
| 3268793345 | `waves` | 12,935 | 2,209 | 2,337 | 2,903 | 0.65 |

**All three runs of `r3-book` were cut off at 200 s, with no figures and no audit.** Each last reported at about 126 s, with 700 orders confirmed and none failed or waiting to be sent. I had probably left too little time to audit a million orders.

## A chain with room

Each run had the machine to itself, with 10 s of load. The versions ran in turn. Every audit was clean, and every order became ready. The host withheld 8, 17 and 30 s in the three rounds.

| Case | Commit | Seed | p50, ms | p99, ms | Cores | Calls an order | Orders/s a core |
|---|---|---|---|---|---|---|---|
| T1 | 20d10ea6 | 1662903174 | 12.4 | 24.3 | 4.49 | 8.53 | 665 |
| T1 | 20d10ea6 | 1475165133 | 11.8 | 25.8 | 4.01 | 8.53 | 745 |
| T1 | 20d10ea6 | 3659541129 | 11.9 | 21.8 | 4.05 | 8.53 | 738 |
| T1 | 36cc57e9 | 1021769965 | 12.6 | 23.0 | 4.44 | 12.2 | 673 |
| T1 | 36cc57e9 | 725867317 | 13.1 | 25.6 | 4.68 | 12.2 | 637 |
| T1 | 36cc57e9 | 2864784132 | 12.3 | 23.1 | 4.24 | 12.1 | 705 |
| T1 | db134ba | 1662766026 | 11.0 | 17.0 | 5.99 | 4.26 | 498 |
| T1 | db134ba | 732405477 | 10.3 | 15.6 | 5.30 | 4.26 | 563 |
| T1 | db134ba | 3842809912 | 10.3 | 15.5 | 5.28 | 4.26 | 565 |
| T10 | 20d10ea6 | 1066343390 | 42.7 | 133 | 13.7 | 7.90 | 2178 |
| T10 | 20d10ea6 | 1988354120 | 44.0 | 132 | 13.6 | 7.90 | 2187 |
| T10 | 20d10ea6 | 330076514 | 140 | 2227 | 13.4 | 7.61 | 2231 |
| T10 | 36cc57e9 | 3223893393 | 62.4 | 201 | 12.7 | 9.98 | 2351 |
| T10 | 36cc57e9 | 2786425596 | 96.4 | 739 | 12.5 | 10.2 | 2384 |
| T10 | 36cc57e9 | 1400735820 | 71.2 | 257 | 12.2 | 10.0 | 2443 |
| T10 | db134ba | 1331197597 | 20.5 | 75.2 | 11.1 | 3.71 | 2695 |
| T10 | db134ba | 3257528854 | 21.2 | 65.2 | 11.2 | 3.70 | 2658 |
| T10 | db134ba | 3887780805 | 21.4 | 88.1 | 11.4 | 3.70 | 2619 |

`T2` had 8 s of load. Its burst was ready in 514 ms on seed 1718389925 and 460 ms on 4185701283, with 4.4% and 2.7% checked twice.
A third run, on another such machine, took 467 ms on seed 3671342231, with 4.9%.

That machine also ran these, of 20d10ea6, with clean audits. `T12`'s three ran side by side, for 5 s. The host withheld 17 and 49 s in guarded `T10`, whose third run was never started, for lack of time.

| Case | Seed | p50, ms | p99, ms | Cores | Calls an order | Orders/s a core |
|---|---|---|---|---|---|---|
| T1, guarded | 80299494 | 51.0 | 148 | 2.85 | 0.355 | 1049 |
| T1, guarded | 538473741 | 50.6 | 150 | 2.84 | 0.359 | 1050 |
| T1, guarded | 1800094080 | 49.4 | 153 | 2.88 | 0.360 | 1038 |
| T10, guarded | 98079650 | 56.3 | 280 | 11.9 | 0.312 | 2508 |
| T10, guarded | 270309426 | 156 | 373 | 11.8 | 0.308 | 2537 |
| T12 | 882017571 | 7.8 | 14.9 | 0.628 | 5.04 | 318 |
| T12 | 1321964284 | 7.8 | 13.5 | 0.624 | 5.07 | 320 |
| T12 | 3763471772 | 8.0 | 13.9 | 0.606 | 4.86 | 330 |
