# Version 7's testers, and what its fixes cost

All the testers were models. Each worked on real processes, with a control for each find.

## Testers of the release, 2262fc80

| Part | Record | New bugs |
|---|---|---|
| The core, with 12 s blocks, wrong clocks, sources, a treasury, sockets and partitions | 25,625 orders and 1,000 faults, with no loss or double | 275, 283 to 290, 299 |
| Clients and connectors | 6,884 keys and 62 faults, with none | 274, 276 to 282 |
| The operator's tools | Restores, rollbacks, full disks and a mock S3 | 291 to 298 |

## Testers of the fixes

| Fixes | Finds | What became of them |
|---|---|---|
| Clients | 9 | Eight are mended. One is bug 301. |
| Checks, the treasury and rights | 7 | Five are mended. Two went with the undoing of bug 245's fix. |
| Repairs and endpoints | 3 | One is mended, and one in part (bug 311). One went with the undoing of a fix (bug 310). |
| Tries, across five upgrades with 6,001 keys | 4 | One is mended. Two went with the undoing of half of bug 231's fix. One is part of bug 295. |

Over half of those 23 were new with a fix. Nobody else has tested the mends. Bugs 252 and 259, and the fixed parts of 264, 268, 271 and 303, had no second tester at all. Many others were only read.

Bug 251's fix has a cost that its tester measured. Of 40 batched stops with a limit price, 11 to 21 now end `reverted`, against 1 to 10 before, when more of them rested and traded later.

## Time and processors

Three runs each, in turn, on 32 cores. Every run passed its audit. The commands were `kestrel bench --case T1`, `--case R2 --chain-model base`, and `--case R1 --chain-model base --orders 1000`.

| | 2262fc80 | deeff36a |
|---|---|---|
| 3,000 orders a second for 15 s: p99 in ms | 56.8, 31.4, 21.9 | 26.2, 26.6, 26.5 |
| Its cores | 5.8, 5.1, 4.6 | 5.0, 4.8, 5.0 |
| Its RPC calls an order | 8.50 to 8.51 | 8.52 to 8.54 |

| | 2262fc80 | ee5e01f3 |
|---|---|---|
| Seconds that the whole run waited for its host's processors | 260, 2, 786 | 127, 1, 336 |
| 3,000 orders a second for 10 s: p99 in ms | 47.0, 23.3, 26.2 | **378**, 23.7, **1,303** |
| Its cores | 5.8, 4.3, 4.5 | 4.6, 4.2, 5.9 |
| Of 11,279 guarded stops, in a block after 10 s | 10,032, 9,630, 10,015 | 10,299, 9,977, 9,533 |
| Of 1,000 plain stops behind quotas, in a block after 11 s | 494, 606, 578 | 606, 795, 684 |

The one undisturbed pair of the second table shows no cost. The two slow runs came on a busy host, but so did two of the release's, which were not slow. So that needs measuring again.

| | 2262fc80 | 5d382113 |
|---|---|---|
| 3,000 orders a second for 10 s: p99 in ms | 39.3, 22.8, 25.4 | **1,110, 204, 1,138** |
| Its cores | 5.6, 4.4, 4.4 | 4.4, 4.4, 4.4 |
| Its RPC calls an order | 8.5 | 6.9, 8.0, 7.0 |
| Transactions for 11,279 guarded stops | 316, 314, 316 | 372, 407, 407 |

The host was calm in all six of those runs. The wait is the cost of [checking an order on no older block](blocks-since-an-order.md), by that page's own runs. Why the stops take more carriers is not traced.

| | 2262fc80 | 0d2bcfda |
|---|---|---|
| 3,000 orders a second for 10 s: p99 in ms | 42.9, 20.9, 28.4 | **923, 326**, 49.3 |
| Its cores | 6.1, 4.0, 4.7 | 4.4, 4.7, 4.2 |
| Its RPC calls an order | 8.5 to 8.6 | 7.8, 8.2, 8.4 |
| Transactions for 11,279 guarded stops | 354, 357, 325 | 337, 354, 390 |

Each of those cascades drew a market of its own, so they show no difference. The plain cascade was not timed again.

### The cost of the final code

The commands were `kestrel bench --case T1 --seconds 10`, and then `--case R2` beside `--case R1 --only direct`. The two builds ran in turn on 32 cores, with seeds 7101 to 7103. Every audit passed.

| | 2262fc80 | a840f80d |
|---|---|---|
| 3,000 orders a second: p99 in ms | 44.5, 28.1, 26.9 | **454, 643, 761** |
| Its cores | 6.3, 4.3, 4.4 | 4.9, 4.2, 4.5 |
| Its RPC calls an order | 8.6, 8.5, 8.5 | 7.6, 7.7, 7.4 |
| 11,279 guarded stops on Base: p99 in s | 10.7, 11.5, 10.5 | 10.5, 11.5, 10.7 |
| 1,500 on Ethereum | 60, 72, 72 | 60, 72, 72 |
| 11,279 plain stops on Base: p99 in s | 120, 125, 118 | 119, 123, 120 |
| 1,500 on Ethereum | 108, 120, 120 | 108, 108, 120 |
| Plain stops on Arbitrum: share of the allowed rate | 81, 81, 76% | 80, 82, 78% |

So the cascades cost nothing more, and a new order with a precondition waits up to 28 times as long. My filter dropped Arbitrum's waits, so those are not compared.

`--case R4 --chain-model base --orders 3000 --seconds 20` is a cascade behind quotas while a region, a provider and four blocks are lost. At b6f5b43e it passed its audit three times, plain and guarded. The plain one took 50 to 53 s, against the release's 50 to 54, and the guarded one 2.9 to 3.0 s, against 2.8 to 3.0.

The costs in availability stand on their bugs' pages. The worst is that of [the fence after a restart](restart-fence.md).

## Testers of 23cca879

| Part | Record | New bugs |
|---|---|---|
| The core, with two shards, quotas and relays | 58,775 orders and 1,190 faults, with no loss or double | 322, 323, 331 to 337 |
| Clients and connectors | About 12,000 orders, by earlier testers' checks. Its own cases were all of the provider. | 370 to 374 |
| The operator's tools | About 15,000 keys through upgrades, restores and changed files, with none lost or doubled | 324 to 330 |

## Testers of the fixes after 23cca879

| Fixes | Finds | New with a fix | What became of them |
|---|---|---|---|
| Checks and endpoints | 5 | 4 | Four are mended. Bug 269's fix is undone. |
| The 60 s | 5 | 4 | Two are mended, and two in part. Bugs 341 and 342 are open. |
| Restarts | 5 | 3 | Four are mended. Bug 350 is bounded, and open. |
| Waits and moves | 7 | 5 | Two are mended. Bug 53's fix is undone, and parts of 255's and 355's. Bugs 323 and 358 are open. |
| The provider, the commands, and the mends of the checks | 4 | 1 | All are mended. Nobody else has tested those mends. |
| The other mends | 3 | 2 | All are open: bugs 338, 352 and 353. |

The last tester found three judges looser than before, and they still are. `ranAgainAfter` excuses a prerequisite in the same block. `isTrapped` stops every order's clock while one trap rests. The audit allows a no-op after 5 s following any restart, with or without a fence.

## Testers of 27875349

| Part | Record | New bugs |
|---|---|---|
| The core, with 12 s blocks, wrong clocks, sources, a treasury and WebSockets | 19,248 keys and 1,359 faults, by a checker of its own, with no loss or double | 429, 431 to 433 |
| Clients and connectors | About 3,750 keys and 243 jobs, through the upgrade and restores | 408, 427, 428, 434, and more of 329 and 407 |
| The operator's tools | 20,172 keys, by earlier testers' checks | 425, 426, 430, 435 |

## Testers of the fixes after 27875349

| Fixes | Finds | New with a fix | What became of them |
|---|---|---|---|
| The provider and `max_fee` | 4 | 3 | Two are mended. Bugs 409 and 428 are narrowed. |
| The fence | 1 | 1 | Bug 377 is what is left. Its lead on bug 350's shorter wait was a real double, so that is undone. |
| The clock, revisions and prices | 2 | 2 | Both are mended. One repeats a find of the first row. |
| Prices, endpoints and the provider's mends | 4 | 1 | All are open: bugs 365, 441 and 442. |
| Bugs 445 to 451 | 2 | 1 | One is mended. Bug 445 is open. |

No tester aimed a case at the fixes of 167, 265, 266, 271, 326, 338, 344, 352, 354, 355, 358, 387, 395, 425, 430, 434 to 436, 447 or 449. Nor did one at the last mends of 163, 426, 433 and 445.

## Testers of b6f5b43e

| Part | Record | New bugs |
|---|---|---|
| The core | 16,942 keys and 452 faults, by a checker of its own, with no loss or double | 456, 457, 477 |
| Clients and connectors | About 22,000 keys and 396 jobs. The examples of 2262fc80 all ran. | 460, 463, 464, 487, 488 |
| The operator's tools | 21,267 keys, with the demo, upgrades and restores | 473 to 476, 485, 486 |

## Testers of the fixes after b6f5b43e

| Fixes | Finds | New with a fix | What became of them |
|---|---|---|---|
| Restarts and recoveries | 4 | 2 | Three are mended, as bugs 490 and 492. The fix of 377 is undone. |
| The clock, prices and quotas | 2 | 2 | The fix of 477 is undone. Bug 436's page has the other. |
| The provider. The examples of 2262fc80 ran again. | 6 | 3 | Bugs 495 to 499 |
| Those mends, and a new record of a840f80d | 3 | 1 | Bugs 500 to 502 |

That last record has 5,477 keys and 190 faults, with 15 power cuts, and no loss or double. Its checkers were earlier testers'. They leave out restores, upgrades, clocks, security, the treasury, sources and relays.
No tester ran a case on the fixes of 299, 461's clock, 462, 475, 491, 492, 495, 496 or 500 to 502.

## The first cases, run again

At c96630c6, 47 of the 52 scripts that first showed a loss, a wrong answer or a hang pass as they were written, and so do their controls. Their variants were not run.

| Bug | Its script |
|---|---|
| 215 | No longer gets its 30 orders signed while blocks take none. At ae24b4ea it did without its pauses between them, and none traded twice. |
| 228, 231, 247, 249 | Expects a try or an acceptance that the fix has done away with. |

## Soaks

Each ran for 30 minutes on five cores of its own, at 200 orders a second behind quotas, from 2262fc80 through an upgrade and a restore. Neither lost or doubled an order.

| Code | Seed | Orders | Faults | Longest gap | Longest wait unsigned | Judge | Audit |
|---|---|---|---|---|---|---|---|
| 23cca879 | 351104412 | 348,526 | 456 | 158 s | 35 s | **`long_gap` 13** | **`long_gap` 13** |
| c6dff9c7 | 351104412 | 346,992 | 454 | 41 s | 12 s | **`untrue_reason` 525** | **`untrue_reason` 159** |

**The gaps** were on Base's model. Two were traced. In both, the base fee stood between the two ceilings for over two minutes, and the old clock stood still. That is bug 87's, and [the wall clock](wall-clock.md) ends it.

**The untrue reasons** are tries that ended as `delayed` before 25 s. An unfired stop now gets its no-op after 5 s, which the soak's judge did not yet know. With that rule, at eb2bff30, it passes the same record.

The later runs also lasted 30 minutes, and none lost or doubled an order. The audit [has since learnt that rule too](unfired-stops-in-the-audit.md), which also excused bug 437. So the table has both of its verdicts.

| Code | Seed | Kind | Cores | Orders | Faults | Longest gap | Judge | Audit, as run | Audit, with that rule |
|---|---|---|---|---|---|---|---|---|---|
| eb2bff30 | 3727483896 | Quotas | 5 | 347,770 | 440 | 41 s | Passes | **`untrue_reason` 190** | Not kept |
| 27875349 | 351104412 | Quotas | 5 | 347,530 | 460 | 42 s | Passes | **`untrue_reason` 216** | Passes |
| 8f758f96 | 1109 | `--mixed`, 300 a second | 6 | 530,054 | 416 | 40 s | Passes | **`untrue_reason` 31** | Passes |
| 8f758f96 | 1708751686 | `--guard`, quotas | 5 | 348,396 | 470 | 41 s | Passes | Passes | |
| 8f758f96 | 2685829775 | 3,000 a second | 9 | 5,310,278 | 448 | **114 s** | **`long_gap` 1** | **`long_gap` 1, `untrue_reason` 3,881** | **`long_gap` 1** |
| 62ce1312 | 3727483896 | Quotas | 5 | 345,344 | 453 | 50 s | Passes | **`untrue_reason` 16** | Passes |
| b84b08e3 | 351104412 | Quotas | 5 | 347,214 | 455 | 50 s | Passes | | **`untrue_reason` 10** |

Five of the last run's ten were traced, and are bug 437. A pool held them behind a gap. The calls ahead were sent again just after their no-ops were signed, so the audit's rule does not cover them. Other work shared that run's cores for its first five minutes.
The second and third records passed a narrower form of the rule, and were not kept.

The long gap is [bug 436](bug-436-an-estimate-restarts-the-count.md), whose cause is not proved. The mixed and guarded soaks have no upgrade. Other work shared three of the mixed one's cores at its start.

### The soaks of the final code

These ran side by side at a840f80d, for 30 minutes on cores of their own, with the audit's excuse for bug 437 gone. Only the TypeScript client has changed since. None lost or doubled an order, and each passed the soak's own judge.

| Seed | Kind | Cores | Orders | Faults | Longest gap | Audit |
|---|---|---|---|---|---|---|
| 2685829775 | 3,000 a second, from 2262fc80 | 9 | 5,292,158 | 427 | 50 s | **`untrue_reason` 118** |
| 351104412 | Quotas, from 2262fc80 | 5 | 347,056 | 458 | 50 s | **`untrue_reason` 10** |
| 3727483896 | Quotas, from 2262fc80 | 5 | 345,370 | 440 | 46 s | Passes |
| 1109 | `--mixed`, 300 a second | 6 | 534,176 | 424 | 59 s | Passes |
| 86668908, a new one | `--guard`, quotas | 5 | 348,058 | 448 | 50 s | Passes |

The two failures are [bug 479](bug-479-early-noop-after-a-passing-failure.md). Before those, 3727483896 passed at 4d011700. At b6f5b43e, 2685829775 had a longest gap of 51 s and 311 untrue reasons. I traced one, which was a stop that a pool held. So the gap of 114 s did not come again in two runs.

The README's demo passed in a fresh clone.

**A lead.** Two short mixed soaks on three cores took 170 s to recover. Every repeat of a fence's no-op also goes to every relay, which came to 950,000 calls on one chain, and starved its simulator. On six cores the recovery took 30 s.

## Leads

Each has a verdict in [Suspicions](suspicions.md).
