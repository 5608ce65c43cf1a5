# The baseline

The tag `baseline` is f8656e7332d3da528b7d462507f97f859d26de08, the commit that added the benchmark. Each section here is from a fresh
virtual machine that ran nothing else, with 32 AMD EPYC cores and 125 GiB, after 50 GiB of its memory had been touched once.
Two commits in one table took turns, the older first. Every run had a new seed and is listed. No audit found a violation, and no run had a
no-op, a needless election or a needless lease move.

The host had other tenants. *Withheld* is how long the machine's cores waited for the host's during a run, summed over the cores.

## T1

`kestrel bench --case T1`. No run had a bump or a refusal.

| Commit | Seed | p50 | p99 | Longest | Cores | Orders/s per core | Withheld |
|---|---|---|---|---|---|---|---|
| `baseline` | 1563995707 | 12.3 ms | 19.7 ms | 107 ms | 5.77 | 517 | 2 s |
| | 1910068531 | 12.3 ms | 20.3 ms | 92 ms | 5.74 | 520 | 3 s |
| | 1951770288 | 12.9 ms | 21.8 ms | 136 ms | 6.12 | 488 | 4 s |
| 79b0df1 | 4125272476 | 10.5 ms | 16.3 ms | 23 ms | 5.65 | 528 | 2 s |
| | 1838625524 | 10.5 ms | 16.5 ms | 50 ms | 5.63 | 530 | 3 s |
| | 1664211310 | 10.9 ms | 18.8 ms | 54 ms | 5.84 | 511 | 24 s |

The work since the baseline has cut the median p99 by 18% and the longest wait by half. The 2% gain in orders per core is less than
the spread of the baseline's runs. The longest wait leaves out exclusive orders, whose longest was 784 ms at the baseline and 1,274 ms at 79b0df1.

## T10

`kestrel bench --case T10`, with gathered requests. The baseline cannot gather them, so the older commit here is 7959c6d.

| Commit | Seed | p50 | p99 | Longest | Pace | Refusals | Orders/s per core | Withheld |
|---|---|---|---|---|---|---|---|---|
| 7959c6d | 1348848795 | 65.0 ms | **235 ms** | 1,306 ms | 1.00 | 181 | 2,175 | 211 s |
| | 721578503 | 33.4 ms | **224 ms** | 422 ms | 1.00 | 54 | 2,234 | 65 s |
| | 1758268939 | 28.2 ms | **102 ms** | 317 ms | 1.00 | 0 | 2,273 | 15 s |
| dd4ea56 | 2576819344 | 70.7 ms | **13.3 s** | 33.7 s | **0.94** | 22,938 | 2,013 | 374 s |
| | 566539488 | 57.6 ms | **6.2 s** | 18.0 s | 0.995 | 12,212 | 2,144 | 313 s |
| | 3250466643 | 21.9 ms | 85.0 ms | 155 ms | 1.00 | 0 | 2,240 | 16 s |

Only one run of the six met the target. The last pair alone had a quiet host, and there p99 fell from 102 to 85 ms. dd4ea56's two bad runs had the
most withheld, so this table cannot separate the host from the code. [Stalls made on purpose](overload.md) then showed that its limit on waiting orders
made matters worse, and b7cb5eb replaced that limit. T10 was not run on such a machine after that.

## T2 to T8

`kestrel bench --case X` at 79b0df1, at full length, in three rounds. Every run met its target. [The performance page](../docs/performance.md) has the other figures.

| Case | Seeds | Figure | Each run, ms |
|---|---|---|---|
| T2 | 1175974416, 3246833376, 465449638 | The burst is ready | 250, 217, 201 |
| T3 | 4025961309, 2167129438, 2455868646 | Longest wait | 415, 438, 432 |
| | | Exclusive orders' longest | 1,720, 2,822, 1,059 |
| T4 | 320444255, 3481952752, 4047268908 | p99 | 44.7, 52.2, 44.4 |
| T5 | 2073515264, 2676493250, 2259412419 | A dropped nonce is cleared | 46, 49, 47 |
| | | An underpriced one is cleared | 2,133, 2,139, 2,186 |
| | | All are ready after the hold | 419, 421, 301 |
| T6 | 2310786177, 870248814, 1953999974 | New orders are ready | 146, 327, 234 |
| | | All is reconciled | 2,501, 2,334, 2,415 |
| T7 | 2397956816, 39978291, 1961577193 | p99 | 17.4, 63.7, 17.2 |
| T8 | 1999347148, 942362809, 714964068 | p99 | 151, 152, 153 |

The host withheld 10, 639 and 11 s from T3, T4 and T7 together, and 4, 7 and 22 s from the other four.

## Overload and the other cases

These ran at c8310f9, whose code is b7cb5eb's, in three rounds.

| Command | Seeds | Figure | Each run |
|---|---|---|---|
| `overload --rate 35000 --batch 50 --cpus store=2` | 3637822977, 144638751, 37271998 | Throughput kept | 91, **81**, **56%** |
| | | Peak, orders/s | 33,832, 33,106, 30,812 |
| | | Refusals' p99 | **190, 517, 703 ms** |
| | | Recovery | **5.75, 9.25, 8.00 s** |
| | | Accepted orders' p99 | 3.7, 4.2, 6.8 s |
| | | The generator's lateness at p99 | 64, 431, 1,007 ms |
| `T1` | 864446837, 470878864, 1032521857 | p99 | 17.0, 17.7, 16.8 ms |
| `triggers` | 1282453530, 4131907488, 3495356889 | The fired stops are ready | 338, 337, 293 ms |
| `idle` | 4271860886, 3346215383, 2783140445 | Cores | 0.68, 0.69, 0.68 |
| `rig --seconds 30` | 2017843634, not recorded, 2403396148 | p99 | **35.5 ms**, no result, **25.6 ms** |

The host withheld 102, 65 and 223 s from `overload` and T1 together, and 101, 274 and 95 s from the other three. A time limit on the round
ended the second `rig` after 68 s; the other two took 68 and 69 s.

## Older comparisons

Machines of one kind differ: on three of them the baseline's median p99 in T1 was 20.3, 22.2 and 24.7 ms. So only runs that took turns can be compared.
This page at commit 5678d6b has the seeds and the other figures of these runs.

| Case | Older commit | Its p99s | Newer commit | Its p99s |
|---|---|---|---|---|
| T1, with 40 GiB touched | `baseline` | 25.2, 24.7, 24.4 ms | c00495f | 22.5, 23.4, 22.6 ms |
| T1 | `baseline` | 23.1, 22.2, 21.4 ms | 131e861 | 18.9, 18.9, 18.9 ms |
| T10 | 241ca1d | 193 ms, 139 ms, 33.7 s | 3bfb1bf | 90.2, 94.8, 99.8 ms |

In that T10 the host withheld 112, 34 and 403 s from 241ca1d and 8, 120 and 4 s from 3bfb1bf, which flatters the change. The stores' cores fell from
9.7 to 7.8, through [the key index](key-index.md) and [the leader's lock](leader-lock.md).

The baseline has no T10 result. Three tries of `timeout 50 kestrel bench --case T10 --seconds 15`, with each order in its own request, did not finish.
Two were waiting for finality, so a longer limit would probably have given them a result.
