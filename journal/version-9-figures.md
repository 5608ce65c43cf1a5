# The figures of version 9

**One of the nine targets is met.** `R1`, `R7`, `R8`, Nitro, firing and elections are quicker than in version 8. Arbitrum and `W2` are slower.
Version 9 has only two good runs of each case, since [its third round was starved](#the-third-round). So [the manual](../docs/performance.md) and the next table give the worse of seeds A and B for both versions, and the better in brackets.

## The targets

| Case | Target | Version 8 | Version 9 | | What stands in the way |
|---|---|---|---|---|---|
| The plain soak behind quotas, with no gas limits | It passes | Never drains | Not run | **Missed** | [It needs more than its quotas](bug-772-plain-orders-outrun-three-quotas.md) |
| `R1` on Base | 140 s | 208 (191) s | 153 (152) s | **Missed** | [An order's own calls](plain-batches.md#what-stands-in-the-way) |
| `R4` on Base | 14 s | 19.6 (18.7) s | 18.3 (18.0) s | **Missed** | [Two providers' gas allows 15.9 s](a-mark-for-each-batch.md#the-limits) |
| Its urgent orders | 1.5 s | 1.1 (1.0) s | 1.4 (1.1) s | Met here, but missed [on seed C](#seed-c-again) | [A batch that meets the faults](a-mark-for-each-batch.md#the-limits) |
| `R2` on Base | The floor and 10%: 11.6 to 11.8 s | 14.1 (12.5) s | 12.8 (12.7) s | **Missed** | [The four runs of a check](four-runs.md), and [the ends of blocks](ends-of-blocks.md) |
| `R2` on Nitro | 12 s | 14.8 (14.5) s | 12.7 (12.3) s | **Missed** | [Three providers' gas allows 12.2 s](a-mark-for-each-batch.md#the-limits) |
| `R7` on quick blocks | 13 s | 19.8 (18.3) s | 14.5 (14.5) s | **Missed** | [Blocks, and anvil](r7-on-quick-blocks.md#what-stands-in-the-way) |
| Its calls an order | 0.5 | 1.95 (1.58) | 1.10 (1.00) | **Missed** | [Polls](r7-on-quick-blocks.md#what-stands-in-the-way) |
| Firing 500,000 stops | 3 s, with no election | 7.4 (7.0) s | 3.4 (3.2) s, with none | **Missed** | [The leader's ticket](firing.md#what-stands-in-the-way) |
| An election beside a million queued stops | 2 s | 34.8 (32.8) s | 0.69 (0.54) s | Met | |
| `T10` | 300 ms | 5,144 (399) ms | 3,460 (412) ms | **Missed** | [The leader's lock](leader-at-30000.md#what-stands-in-the-way) |
| Sound orders behind calls that lapse | 2.2 s | 30.1 (29.9) s | 26.2 (22.4) s | **Missed** | [The wait for a tag's earlier calls](lapses-in-a-reorg.md#what-stands-in-the-way), whose test was undone |

## Method

Version 8 is 70a418de, and version 9 is 7fa1d272. Fixes made after it were not timed. They ran in turn on 2027-01-10, three times each with no warm-up, on a virtual machine of 32 AMD EPYC cores that ran nothing else. 32 GiB of its memory was written once beforehand.
Both had the same new seeds: A is 769572925, B is 872519887, and C is 802120895. The firing draws its own, and the election has none. No run was left out, and only [seed C's](#seed-c-again) were repeated.

Each row ran its cases one after another, and the rows ran side by side. `kestrel bench` also had `--seed S --json`.

| Cores | Commands |
|---|---|
| 0-3 | `kestrel bench --case R1 --only r1-direct --chain-model base` |
| 4-9 | `--case R2 --only r2 --chain-model base`; `--only nitro --chain-model nitro`; `--only r2 --chain-model arbitrum-async`; `--case R9 --only r9 --chain-model base` |
| 10-15 | `--case R4 --only r4-guarded --chain-model base`; `--case R8 --only r8-with --chain-model base` |
| 16-19 | `test/published/run -seed S -bench R7/anvil/aave -block-time 250ms -block-gas 16000000 -book 8000`; in version 9's turn, `R2` on `ethereum` |
| 20-23 | `test/published/run -seed S -bench W2/anvil/guarded`; that `R7` without `-book` |
| 24-31 | `GOMAXPROCS=12 go test ./test -run '^$' -benchtime 1x -bench ^BenchmarkFiring/guarded -fired-watch 12s`; `-bench ElectionBeside`, without `GOMAXPROCS` |
| 4-15 and 24-31, once they were free | `kestrel bench --case lapse --only near` |

Then `kestrel bench --seconds 10` ran `T10`, `T1` and `T10 --guard`, each alone on the machine. In version 8's turn the first release, db134ba, then ran `T10` and `T1`.
Each build ran its own benchmark, but for `R7`, `W2`, `lapse`, the firing and the election. There version 9's drove both builds' nodes. Test binaries were built beforehand.

The host withheld 59, 39 and **1,494** s of CPU from version 8's rounds, and 32, 6 and **3,970** s from version 9's. A round took 277 to 388 s.

## Every run

Each cell has seeds A, B and C. Times are milliseconds, unless a row says otherwise. *None* is a run that [gave no figure](#runs-with-no-figure). Every run that finished had a clean audit and lost no order. The firing and the election have no audit.

| Case | Figure | Version 8 | Version 9 |
|---|---|---|---|
| `R1`, Base | p99 | 190605, 208006, 192004 | 152809, 152208, none |
| | Calls an order | 13.6, 13.9, 13.5 | 12.1, 12.2, none |
| | Share of the allowed rate | 0.67, 0.616, 0.667 | 0.838, 0.838, none |
| `R2`, Base | p99 | 14056, 12469, 12468 | 12838, 12675, none |
| | Floor | 10500, 10500, 10500 | 10700, 10500, none |
| | Calls an order | 0.303, 0.286, 0.257 | 0.29, 0.315, none |
| `R2`, Nitro | p99 | 14792, 14458, 16694 | 12685, 12321, none |
| | Floor | 7750, 7750, 7750 | 7750, 7750, none |
| | Calls an order | 0.292, 0.277, 0.286 | 0.252, 0.234, none |
| `R2`, Arbitrum | p99 | 16823, 16820, 16810 | 17797, 17792, none |
| | Floor | 15500, 15000, 15000 | 15500, 15000, none |
| | Calls an order | 0.24, 0.246, 0.25 | 0.218, 0.224, none |
| `R2`, Ethereum | p99 | Not run | 72036, 60092, none |
| | Floor | | 60500, 60500, none |
| | Calls an order | | 0.646, 0.61, none |
| `R4`, Base | p99 | 19632, 18651, 18453 | 18047, 18257, none |
| | Urgent p99 | 1067, 990, 1226 | 1419, 1096, none |
| | Calls an order | 0.711, 0.683, 0.645 | 0.696, 0.684, none |
| | The longest gap | 1605, 1621, 1661 | 1546, 1725, none |
| `R9`, Base | p99 | 16258, 16457, 17233 | 16054, 16245, none |
| | Floor | 12500, 12500, 12500 | 12500, 12500, none |
| | Calls an order | 0.442, 0.424, 0.443 | 0.45, 0.415, none |
| `r8-with`, Base | p99 | 28841, 29838, 26849 | 23502, 22873, none |
| | Calls an order | 0.63, 0.597, 0.559 | 0.526, 0.49, none |
| | Calls a second | 155, 153, 157 | 156, 157, none |
| `R7` | p99 | 19790, 18268, 15546 | 14532, 14528, 39696 |
| | Floor | 10500, 10500, 10500 | 10500, 10500, 10500 |
| | Calls an order | 1.95, 1.58, 1.31 | 1.1, 1, 2.43 |
| `R7` beside 8,000 | p99 | 41887, 48155, 59710 | 17666, 19531, none |
| | Floor | 10500, 10500, 10500 | 10500, 10500, none |
| | Calls an order | 7.92, 4.83, 6.56 | 1.57, 1.63, none |
| `W2` | p99 | 42101, 42052, 40088 | 46077, 44103, none |
| | Until the last of all 8,000 | 80060, 80044, 80092 | 88096, 86046, none |
| | Floor | 34500, 34500, 34500 | 34500, 34500, none |
| | Calls an order | 0.81, 0.81, 0.81 | 0.83, 0.81, none |
| Firing | Seconds until none rests | 7.038, 7.445, 6.642 | 3.152, 3.407, none |
| | An urgent order's longest wait, s | 0.5390, 0.5757, 0.4743 | 0.1171, 0.1288, none |
| | Elections | 0, 0, 0 | 0, 0, none |
| The election | Seconds until an urgent order is signed | 32.82, 34.78, 32.21 | 0.5403, 0.6871, none |
| | An urgent order's longest wait, s | 32.82, 34.78, 32.21 | 0.5403, 0.6871, none |
| `lapse` | p99 | 29854, 30113, 26205 | 26225, 22400, none |
| | Each chain's p99, of all orders | 1261/757/33212, 1000/869/30929, 1599/1273/34215 | 271/266/26703, 237/279/24120, none |
| `T1` | p99 | 33.9, 28.9, 26.8 | 43.6, 25.2, none |
| | p50 | 12.9, 12.8, 12.9 | 12.5, 12.1, none |
| | Cores | 4.58, 4.58, 4.59 | 4.46, 4.17, none |
| | Calls an order | 8.39, 8.4, 8.38 | 8.38, 8.39, none |
| `T10` | p99 | 399, 5144, 458 | 3460, 412, none |
| | p50 | 112, 393, 75.1 | 286, 62.8, none |
| | Cores | 13.6, 13.3, 14 | 14, 14.2, none |
| | Calls an order | 7.79, 6.18, 7.92 | 7.94, 8.04, none |
| `T10`, guarded | p99 | 251, none, none | 187, none, none |
| | p50 | 82.5, none, none | 69.7, none, none |
| | Cores | 11.9, none, none | 12.2, none, none |
| | Calls an order | 0.088, none, none | 0.091, none, none |

| The first release | p99 | p50 | Cores | Calls an order |
|---|---|---|---|---|
| `T10` | 82.6, none, none | 23.3 | 11.3 | 3.69 |

## Runs with no figure

Each case had a time limit, and so had each part of a round. A run that was cut off has no audit.

| Run | What happened |
|---|---|
| Guarded `T10`, seed B, both versions, and version 8's seed C | Cut off at 55 s, after every order had ended. The limit was too tight: seed A took 53 s. |
| The first release's `T10`, seeds B and C | Cut off after about 30 s, at the round's limit. In B every order had ended. In C no leader had answered for its last seconds. |
| The first release's `T1` | Never started, for the same limit |
| `R2` on Ethereum, version 8 | Not planned. [It took 72 s before](version-9-costs.md#every-run). |

### The third round

The host withheld 3,970 s from version 9's third round, of the 8,860 s that 32 cores have in 277 s. That seems to have begun in the T cases of version 8's third round, just before.
`R7` finished, in 39.7 s. `lapse` and the T cases never started, and every other case was cut off:

| Case | Limit, s | Its last report |
|---|---|---|
| `R1` | 275 | 9,073 of 11,279 in a block |
| `R2` on Base; on Nitro | 75 | 3,599; 5,787 in a block |
| `R2` on Arbitrum | 75 | All confirmed |
| `R2` on Ethereum | 45 | 343 of 1,500 in a block |
| `R4` | 80 | 2,943 in a block |
| `R9` | About 45 | 9,916 in a block, and none queued |
| `r8-with` | 140 | 13,167 in a block, and none queued |
| `R7` beside 8,000; `W2`; the firing; the election | 230; 170; 70; 100 | None |

I put that down to the host, but did not trace it. Version 8 ran no cascade under such starvation, so this does not show which version bears it better. The round was not repeated.

### Seed C again

To rule out a hang on that seed, its cascades ran once more on another machine of 32 cores, with ae472a71. Five ran side by side on five or six cores each, version 8 first, and `R1`'s two at once. All finished with clean audits, and lost no order.

| p99, ms | Version 8 | Version 9 |
|---|---|---|
| `R2` on Base | 12,850 | 12,690 |
| `R2` on Nitro | 15,181 | 12,811 |
| `R2` on Arbitrum | 16,543 | **17,803** |
| `R4`; its urgent orders | 18,642; 1,096 | **19,850; 1,632** |
| `R9` | 18,438 | **20,073** |
| `R1` | 196,805 | 155,004 |

So `R4` and `R9` were slower here, where A and B had them quicker or level. No gain is shown for either, and `R4`'s urgent orders were slower in all three pairs. That was not traced.

## What got worse

- **`R2` on Arbitrum** takes 1.0 s longer, and **`W2`** one or two blocks longer. Both are the cost of [the wide limit](ends-of-blocks.md), which is a bug's fix.
- Two runs do not settle these. `R4`'s urgent orders took 0.35 and 0.11 s longer. Plain `T10` took 3 to 7% more cores, and its p99 was far worse on one seed and far better on the other. `T1`'s p99 was also worse on one and better on the other.
