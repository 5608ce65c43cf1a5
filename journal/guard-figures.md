# Version 6 under real conditions, plain and guarded

Each run had a new seed, on an otherwise idle virtual machine of 32 AMD EPYC cores. Every audit was clean, and no order was lost. Version 5's runs are in [the baseline](real-conditions.md): they take 13 minutes each, and were not repeated in turn with these.

## Plain orders, at 30db4ffd

Five clusters ran side by side. The host withheld 20, 323 and 1,006 s of CPU in the three runs, and the last was no slower.

| `R1` | p99, s | Orders/s | Share of the allowed rate | Calls an order | Checked twice |
|---|---|---|---|---|---|
| Views, Ethereum | 108, 120, 108 | 12.5 | 0.90 | 5.1, 5.4, 4.9 | 10, 12, 5% |
| Views, Base | 67, 68, 67 | 166, 158, 168 | 0.74, 0.70, 0.75 | 4.5, 4.6, 4.3 | 16, 18, 16% |
| Views, Arbitrum | 58, 60, 59 | 192, 185, 189 | 0.82, 0.79, 0.80 | 4.0, 4.2, 4.0 | 7, 10, 6% |
| Direct, Ethereum | 108 | 12.5, 12.5, 13.9 | 0.90, 0.90, 1.00 | 13.9, 14.0, 13.4 | 11, 9, 8% |
| Direct, Base | 157, 142, 131 | 71, 79, 86 | 0.59, 0.66, 0.71 | 11.6, 10.4, 9.4 | 32, 24, 13% |
| Direct, Arbitrum | 118, 114, 120 | 95, 98, 94 | 0.76, 0.78, 0.75 | 8.8, 8.6, 9.0 | 9, 7, 11% |

[A cascade's calls](calls-of-a-cascade.md) has the causes of the miss. `R5` had a p99 of 498, 557 and 514 ms, and its stop was sent after 165, 164 and 171 ms.

`T1` ran alone, in turn with 36cc57e9. Its p99 was 21.6, 20.7 and 21.3 ms, against 29.5, 20.6 and 39.0. The host withheld 97 s in the last of those.

## Guarded orders, triggers and faults, at 1930daf7

`R2` ran alone for 65 s, and then five more clusters joined it. Those had 200 s each, which was too short: one run of `r3-book` and one of `r4-plain` were cut off with no result. They may have been the worst.

| `R2` | p99, s | The ideal's | Fees over the ideal's | Gas an order | Over a bare batch's | Calls an order |
|---|---|---|---|---|---|---|
| Ethereum | 84, 72, 72 | 120, 108, 108 | 0.34, 0.51, 0.45 | 173,000 to 174,000 | 1.35, 1.34, 1.34 | 1.65, 0.74, 0.76 |
| Base | 11.8, 11.3, 11.8 | 18.8, 18.2, 18.8 | 0.37, 0.53, 0.29 | 167,000 | 1.36 | 0.28, 0.22, 0.29 |
| Arbitrum | 19.6, 19.3, 19.3 | 27.3 | 0.12, 0.13, 0.13 | 169,000 | 1.37 | 0.28, 0.27, 0.27 |

A guarded stop takes 0.555 of a plain call's gas, so on a chain that gas limits it cannot take half the time. Base's floor at that gas is 10.4 s.
The target came from a member with one condition, and these have a trigger and two preconditions. [Carriers](carriers.md) has what each part costs.

| Case | Runs |
|---|---|
| `r3-book` | Quotas at rest 0.11 and 0.11. First stop sent after 390 and 365 ms. Crossed positions due after 295 and 290 ms, and the drifting one after 3.3 and 4.9 s. |
| `r3-room`, with 100,000 | Quotas 0.14, 0.13, 0.13. Crossed positions due after 2.4, **22.9** and 3.1 s, and the drifting one after 2.5, 6.9 and 1.9 s. Its one stop on a shared price was sent after 10.1, 6.9 and 8.9 s. Neither delay is traced. |
| `r4-guarded`, Base | Urgent p99 5.0, 3.9 and 5.1 s. Longest gap 5.1, 3.9 and 0.9 s. The others' p99 11.3, 10.9 and 10.3 s. |
| `r4-plain`, Base | Urgent p99 4.3 and 3.6 s. Longest gap 4.2 and 4.0 s. The others' p99 155 and 174 s. |
| `r5-guarded` | p99 469, 480 and 774 ms |

On a few overloaded cores, `r3-book`'s first stop met its 500 ms in only two runs of six. See [the sweep](trigger-sweep.md).

## Three more runs on Base, at 2137e2f9

With more time for each, none was cut off. The two runs above had been too kind.

| Case | Runs |
|---|---|
| `r3-book` | Quotas at rest 0.12, 0.22, 0.10. First stop sent after 439, 361 and 463 ms. Crossed positions due after 0.34, 0.27 and **8.3** s, and the drifting one after 1.3, 3.5 and 1.3 s. |
| `r4-plain` | Urgent p99 3.3, 3.6 and **5.6** s. Longest gap 4.5, 4.2 and 5.4 s. |
| `R2` | p99 11.7, 11.9 and 11.5 s, at 0.31, 0.32 and 0.29 calls an order |

## With a tighter guard and a quicker fork search, at 9b785f8c

Four clusters ran side by side, and `r4-guarded` joined them after 70 s. Every audit was clean. [What changed](filling-blocks-with-carriers.md) has its own page.

| `R2` | p99, s | The ideal's | Fees over the ideal's | Calls an order |
|---|---|---|---|---|
| Ethereum | 72, 60, 72 | 108 | 0.43, 0.42, 0.41 | 0.66, 0.61, 0.69 |
| Base | 11.6, 11.1, 11.2 | 18.8 | 0.55, 0.35, 0.37 | 0.20, 0.19, 0.19 |
| Arbitrum | 16.6, 16.3, 17.8 | 27.0, 27.0, 35.3 | 0.13, 0.13, 0.18 | 0.20, 0.19, 0.22 |

| `R1`: p99, s; share of the allowed rate | Ethereum | Base | Arbitrum |
|---|---|---|---|
| Views | 108, 120, 132; 0.90, 0.90, 0.91 | 68, 71, 68; 0.73, 0.70, 0.73 | 62, 61, 60; 0.77, 0.78, 0.79 |
| Direct | 108; 0.82, 1.00, 0.90 | 138, 130, 126; 0.67, 0.70, 0.74 | 132, 120, 111; 0.68, 0.80, 0.81 |

| `R4`, on Base | Urgent p99, s | Longest gap, s | The others' p99, s |
|---|---|---|---|
| Plain | 1.54, 1.68, 1.50 | 1.5, 1.0, 1.8 | 158, 158, 168 |
| Guarded | **4.2, 4.5, 4.3** | 0.9, 1.2, 4.5 | 9.7, 10.3, 9.9 |

[The work on reorgs](following-a-reorg.md) had measured 2.1 s for guarded `R4`, with `--seconds 20`. That was taken to be harsher, since its faults come while the cascade is still going. The case as it is defined is twice as slow, in every run. That is not traced.

| In turn with 36cc57e9 | Version 6 | Version 5 |
|---|---|---|
| `T1` for 20 s: p99, ms | 21.2, 24.9, 23.0 | 22.0, 22.3, 27.0 |
| `T10` for 10 s: p50 / p99, ms | 55 / 172, 370 / 4,953, 82 / 1,257 | 145 / 1,440, 87 / 431, 545 / 2,979 |
| Seconds of CPU that the host withheld | 13, 64, 12 | 10, 6, 5 |

Each version ran its own simulator, and version 6's is cheaper. So these runs show no gain of Kestrel's own in either wait.

## The yardsticks

The ideal used to take each order's gas from Kestrel's own receipt. That charged it for our mark, and under the guard would have given it our saving.
So the benchmark now runs the cascade's calls on an EVM of its own, once alone and once in bare batches. The first equals a go-ethereum node's receipt to the gas.
A bare batch could have kept the order in which Kestrel landed the calls. That would excuse poor grouping, so it sorts them by market, and its multicall is free.
