# The cascade with the second guard, in turn with version 7

These runs are of 2027-01-10, on a machine of 32 AMD EPYC cores that ran nothing else. The seeds were new: D is 1709442861, E is 402917733, and F is 3560188204.
No order gives a `gas_limit`, a tenth give a `max_fee`, and no quota is stated. No run was repeated or left out. Times are milliseconds.

## R2

Version 8 is 333cc83a, and it ran in turn with 713c57ee under its own benchmark. The chains ran side by side, each on five or seven cores. **Every audit was clean, no order was lost, and no node exited.**

| Chain | Seed, market | Version 7: p99, calls | Version 8: p99, calls | Floor | Enforced: p99, calls | Its floor | Its target | Ideal |
|---|---|---|---|---|---|---|---|---|
| Base | D, rival | 84417, 4.86 | 11468, 0.196 | 10700 | 9852, 0.268 | 9100 | 9900 | 18800 |
| Base | E, cliff | 64015, 4.85 | 11250, 0.213 | 10700 | 9849, 0.294 | 9100 | 9900 | 18800 |
| Base | F, surge | 68831, 5.21 | 11276, 0.216 | 10700 | 9868, 0.296 | 9100 | 9900 | 18800 |
| Arbitrum | D, steady | 60018, 4.42 | 16293, 0.188 | 15250 | 14049, 0.251 | 13000 | 14125 | 27250 |
| Arbitrum | E, drift | 61019, 4.56 | 16301, 0.207 | 15250 | 14297, 0.243 | 13000 | 14500 | 28000 |
| Arbitrum | F, patient | 60528, 4.61 | 16306, 0.188 | 15250 | 14031, 0.244 | 13000 | 14250 | 27500 |
| Ethereum | D, cliff | 72036, 7.68 | 72032, 0.611 | 60500 | 60050, 0.646 | 48500 | 66000 | 108000 |
| Ethereum | E, steady | 96008, 8.16 | 84035, **0.804** | 72500 | **72043, 0.808** | 60500 | 72000 | 120000 |
| Ethereum | F, fade | 96019, 9.01 | 84073, **0.880** | 84500 | **84025, 0.944** | 72500 | 78000 | 132000 |

**The margins are thin.** Base meets the enforced target by 32 to 51 ms, and a run on four busy cores took 10.25 s. On the baselines' three seeds, at 86e57830, Arbitrum missed `R2`'s target by 11 to 61 ms.
Nitro gave no result here, since my command named its model where the benchmark wants its part. Its figures are [those of 86e57830](second-guard.md).

What each change gained is in the pages on [the second guard](second-guard.md), [enforced conditions](enforced-conditions.md), [pacing](pacing-carriers.md) and [full blocks](full-blocks.md).
On Base, 0.6 to 0.8 s is left above the floor, which is itself gas. So the next gain must come from less gas, or from the ends of blocks.

## The other cases

Version 8 is 42d2d17b. Five runs went side by side, each on six or seven cores. Only `T1` had the machine to itself, and ran in turn with 713c57ee. Version 7's other figures are its [baselines](honest-benchmarks.md). Every audit was clean, no order was lost or refused, and no node exited.
The host withheld 52, 121 and 7 s of CPU from the three rounds.

| Case | Figure | D | E | F | Version 7 |
|---|---|---|---|---|---|
| `R9`, Base | p99, with a floor of 12500 | 14676 | 14097 | 14266 | 68604 to 75213 |
| | Calls an order | 0.373 | 0.384 | 0.406 | 6.5 to 6.9 |
| `R9`, Arbitrum | p99, with a floor of 17000 to 17250 | 18802 | 19068 | 18804 | 62523 to 68028 |
| | Calls an order | 0.342 | 0.344 | 0.362 | 6.1 to 6.3 |
| `R4`, Base | p99 | 12059 | 13040 | 11868 | 74809 to 85042 |
| | Urgent p99 | 1075 | 784 | **1694** | 1770 to 3879 |
| | Longest gap | 2212 | 2730 | 2027 | 849 to 1906 |
| `R4`, Arbitrum | p99 | 16558 | 17053 | 16293 | 70014 to 78022 |
| | Urgent p99 | 1380 | **1938** | **2199** | 1853 to 2906 |
| | Longest gap | 3354 | 4983 | 2681 | 2108 to 2555 |
| `R8`, Base | p99, if the crowd fired before | 11448 | 11291 | 11498 | Never |
| | If it fires with the cascade | 19101 | 18257 | 20475 | Never |
| `R1`, 4,000 on Base | p99 | 81405 | 75002 | 77605 | 85807 to 86603 |
| | Calls an order; share of the rate | **14.8; 0.56** | **14.7; 0.61** | **14.7; 0.59** | 17.0 to 17.8; 0.53 |
| `T1` for 10 s | p99 | **29.5** | 24.8 | **27.9** | 170, 629, 342 |
| | Cores; calls an order | 4.7; 8.4 | 4.3; 8.4 | 4.4; 8.4 | 4.2 to 4.7; 7.8 to 8.0 |

In all six runs of `R8`, the stops whose price came back were in time, by 0.9 s or more. One earlier run of `R9` on Base, on four cores and another seed, missed its target at 15.3 s.

These cases ran twice, since my script failed while printing the first sitting's results. Of that, only `R1` was kept, with 79.4, 79.0 and 78.0 s, and version 7's `T1`, with 611, 836 and 177 ms.

**Not timed in this way:** `R1` as views or with limits, `R3`, `R5`, `R7`, `T10`, the W cases, the first release, and anything but `R2` on Ethereum. Their single runs are in the pages on [plain orders](plain-overhead.md), [triggers](cheap-triggers.md), [full blocks](full-blocks.md), [churn](one-members-trouble.md) and [watches](watching-a-chain.md).

## With each member run alone again

This is bd9177fa, after [bug 594's fix](bug-594-parts-of-shared-work.md) and before those of bugs 732 to 734. The machine was of the same kind, and ran nothing else. The seeds were new: G is 2846117530, H is 917354201, and I is 3301928476.
713c57ee ran `R2` on Base and `T1` in turn with it. Five runs went side by side, on six or seven cores each, and `T1` had the machine. Every audit was clean, and no run was repeated or left out. Cells have the p99, its floor, and calls an order.

| Case | G | H | I |
|---|---|---|---|
| `R2`, Base, at 713c57ee | 70014, 11100, 5.2 | 65025, 10500, 4.9 | 67223, 10900, 5.0 |
| `R2`, Base | 11458, 10500, 0.23 | 10663, 10100, 0.17 | 11285, 10500, 0.21 |
| Enforced | **10260,** 9100, **0.31** | **9675,** 8700, 0.24 | **10063,** 9100, 0.28 |
| `R2`, Arbitrum | **18297,** 16250, 0.25 | 16315, 15000, 0.19 | 16795, 15500, 0.21 |
| Enforced | 15541, 14000, **0.34** | **14296,** 13000, 0.25 | 14313, 13250, 0.26 |
| `R2`, Ethereum | 72009, 60500, 0.67 | 72028, 60500, 0.63 | 84028, 72500, 0.79 |
| Enforced | 60033, 48500, 0.64 | 60046, 48500, 0.68 | **72038,** 60500, 0.79 |
| `R2`, Nitro | **10929,** 8500, 0.29 | **11904,** 7750, 0.23 | **11560,** 7875, 0.25 |
| `R4`, Base | **16046,** 9900, 0.67 | **14240,** 9500, 0.59 | **14651,** 9900, 0.66 |
| Its urgent orders | 1107 | 1228 | **1594** |
| `R4`, Arbitrum | 17554, 15250, 0.64 | 16554, 14000, 0.58 | 16828, 14500, 0.57 |
| Its urgent orders | 1370 | **1769** | **1900** |
| `R9`, Base | **15273,** 12500, 0.44 | **15254,** 11900, 0.36 | 14874, 12500, 0.37 |
| `T1` for 10 s: p99, cores | **29.8,** 4.6 | **28.2,** 4.8 | **25.7,** 4.1 |
| The same at 713c57ee | 542, 4.6 | 214, 4.3 | 209, 4.1 |

**Whatever needs more than about 1,100 orders a second is now bound by [the providers' gas](provider-gas.md).** That is Nitro, which took 7.8 s, the enforced cascade on Base, and `R4`. An order's story has not moved `T1`, whose p99 was 24.8 to 29.5 ms without it.

## With each member's whole trial alone

This is 1d73174b, with [bug 733's fix](bug-733-a-limit-never-tried-alone.md), run in the same way and on the same seeds. Every audit was clean. The host withheld 18, 5 and 19 s of CPU from the three rounds.

| Case | G | H | I |
|---|---|---|---|
| `R2`, Base, at 713c57ee | 63225, 10900, 4.8 | 63412, 10500, 5.0 | 64044, 10900, 4.8 |
| `R2`, Base | **12880,** 10500, 0.24 | **13258,** 10100, 0.21 | **13060,** 10500, 0.22 |
| Enforced | **15059,** 9100, **0.35** | **13631,** 8700, 0.27 | **13464,** 9100, 0.27 |
| `R2`, Arbitrum | 18058, 16500, 0.29 | **16810,** 15000, 0.25 | **17058,** 15500, 0.25 |
| Enforced | 15810, 14000, **0.35** | **15055,** 13000, 0.29 | **15066,** 13250, 0.30 |
| `R2`, Ethereum | 72028, 60500, 0.64 | 72035, 60500, 0.68 | 72111, 72500, 0.74 |
| Enforced | 60037, 48500, 0.68 | 60039, 48500, 0.68 | **72045,** 60500, **0.81** |
| `R2`, Nitro | **15718,** 8500, **0.31** | **16685,** 7750, 0.27 | **15682,** 7875, 0.29 |
| `R4`, Base | **21436,** 9900, 0.69 | **22253,** 9500, 0.62 | **25421,** 9900, 0.63 |
| Its urgent orders | **1614** | **3018** | 1364 |
| `R4`, Arbitrum | **20291,** 15250, 0.68 | **21794,** 14000, 0.65 | **20524,** 14500, 0.62 |
| Its urgent orders | **1780** | 1494 | 1368 |
| `R9`, Base | **19442,** 12500, 0.44 | **20243,** 11900, 0.39 | **20036,** 12500, 0.39 |

**That fix alone costs 1.4 to 2.6 s of `R2` on Base, and 5 to 11 s of `R4`,** with the two smaller ones of bugs 732 and 734. `R4` and `R9` on Base are now slower than the ideal sender, and an enforced condition gains nothing there, since its reading takes more of the providers' gas.
It was kept because a wrong answer comes before speed. The wrong answer needs a venue that hides a lack of gas.

An allow entry can now [declare that its function reverts when gas is short](declared-reverts.md), which spares all runs but one. [A guard that compares gas exactly](bug-594-parts-of-shared-work.md#options) would need no one's word. A fourth provider was not measured.
