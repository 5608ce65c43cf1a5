# The baseline

`baseline` is f8656e7332d3da528b7d462507f97f859d26de08, the commit that added the benchmark. Unless it says otherwise, a section is from a fresh
virtual machine that ran nothing else, with 32 AMD EPYC cores and 125 GiB, after 50 GiB of its memory had been touched once.
Two commits in one table took turns, the older first. Every run had a new seed and is listed. No audit found a violation, and no run had a
no-op, a needless election or a needless lease move.

The host had other tenants. *Withheld* is how long the machine's cores waited for the host's during a run, summed over the cores.

## T1

`kestrel bench --case T1`. No run had a bump or a refusal.

| Commit | Seed | p50 | p99 | Longest | Cores | Orders/s per core | Withheld |
|---|---|---|---|---|---|---|---|
| `baseline` | 2260337333 | 13.1 ms | 23.5 ms | 172 ms | 6.10 | 490 | 6 s |
| | 849246156 | 12.8 ms | 21.8 ms | 91 ms | 6.01 | 497 | 7 s |
| | 4095203350 | 12.4 ms | 19.7 ms | 90 ms | 5.78 | 517 | 1 s |
| 42b11e8 | 3264160194 | 10.5 ms | 16.6 ms | 45 ms | 5.73 | 521 | 1 s |
| | 1054884513 | 10.4 ms | 16.1 ms | 24 ms | 5.62 | 531 | 1 s |
| | 3672501652 | 10.2 ms | 15.7 ms | 22 ms | 5.46 | 546 | 1 s |

The median p99 fell by 26%. The baseline had more withheld in two runs; in the last pair, which had the same, it fell by 20%.
The longest wait leaves out exclusive orders, whose longest was 1.9 s at both commits.

## T10

`kestrel bench --case T10`, with gathered requests. The baseline cannot gather them, so the older commit here is db134ba, before
[blocks were applied in parts](block-parts.md). Every run held the rate.

| Commit | Seed | p50 | p99 | Longest | Generator's lateness, p99 | Refusals | Bumps | Orders/s per core | Store, MiB | Withheld |
|---|---|---|---|---|---|---|---|---|---|---|
| db134ba | 1624454343 | 30.4 ms | **119 ms** | 381 ms | 10 ms | 2 | 0 | 2,193 | 1,945 | 169 s |
| | 2924561583 | 30.2 ms | **193 ms** | 469 ms | 14 ms | 2 | 4 | 2,229 | 1,980 | 181 s |
| | 3791857764 | 23.4 ms | 86.7 ms | 426 ms | 6 ms | 0 | 0 | 2,189 | 2,007 | 75 s |
| ea17439 | 2698562995 | 26.7 ms | **783 ms** | 1,215 ms | 175 ms | 0 | 6 | 2,205 | 2,119 | 204 s |
| | 264634961 | 24.4 ms | 72.2 ms | 181 ms | 8 ms | 0 | 0 | 2,197 | 2,131 | 117 s |
| | 1486683282 | 27.2 ms | **105 ms** | 261 ms | 10 ms | 0 | 0 | 2,164 | 2,097 | 128 s |

Each commit met the target once, in its run with the least withheld. The new median lies inside the old range, so these runs show no gain.
In the worst run the generator was late too, which suggests that the whole machine stalled. Kestrel used 13.4 to 13.8 cores, of which
the stores took about 8.1. The chains used 5.9 more, and the load 2.5.

## Overload

`kestrel bench --case overload --rate 20000 --batch 50 --cpus store=2`. A rule set beforehand chose the rate: run `T10 --seconds 12` with
those options at 20,000, 25,000 and so on, and take the last with p99 ≤ 250 ms and pace ≥ 0.98. At 42b11e8, 20,000 gave 117 ms
(seed 2122487806) and 25,000 gave 279 ms (seed 1179316748).

**The rule chose too low a rate.** The cluster went on to carry about 36,000 orders/s, so the second stage offered 1.1 times its capacity, not twice.
`throughput_kept` was 1.76 to 1.88 of a first stage of 19,900/s, and says nothing. [overload.md](overload.md) has heavier floods.

| Commit | Seed | Carried of 40,000/s | Refusals' p99 | Recovery | Accepted orders' p99 | Generator's lateness, p99 | Store, MiB | Withheld |
|---|---|---|---|---|---|---|---|---|
| db134ba | 954415635 | 36,192 | 71 ms | **5.50 s** | 763 ms | 8 ms | 2,029 | 22 s |
| | 2225432538 | 37,273 | 73 ms | 0.25 s | 640 ms | 6 ms | 2,108 | 7 s |
| | 2893884227 | 35,028 | 70 ms | 0.25 s | 834 ms | 9 ms | 2,168 | 17 s |
| 42b11e8 | 3577351419 | 35,570 | 65 ms | 0.75 s | 1,040 ms | 6 ms | 1,994 | 7 s |
| | 3097202824 | 36,801 | 73 ms | **6.25 s** | 1,053 ms | 4 ms | 2,015 | 3 s |
| | 2760375476 | 36,103 | 82 ms | 5.00 s | 1,056 ms | 5 ms | 2,029 | 3 s |

Each commit missed the recovery goal once, for a cause that was not found. Accepted orders wait longer at 42b11e8.

## T2 to T8

`kestrel bench --case X` at 42b11e8, at full length, in three rounds. Every run met its target. [The performance page](../docs/performance.md) has the other figures.

| Case | Seeds | Figure | Each run, ms |
|---|---|---|---|
| T2 | 2694101833, 2007394025, 2886670380 | The burst is ready | 240, 240, 225 |
| T3 | 436876324, 990685493, 3187647628 | Longest wait | 422, 396, 423 |
| | | Exclusive orders' longest | 2,071, 2,427, 1,061 |
| T4 | 3779887681, 30260675, 516253800 | p99 | 45.1, 44.9, 44.9 |
| T5 | 222089693, 2352186103, 2146912569 | A dropped nonce is cleared | 48, 49, 34 |
| | | Later orders' p99 | 18.1, 16.2, 16.0 |
| | | An underpriced one is cleared | 2,023, 1,997, 2,246 |
| | | Later orders' p99 | 15.9, 15.3, 14.5 |
| | | All are ready after the hold | 342, 368, 257 |
| T6 | 2679706571, 2682731312, 3224846020 | New orders are ready | 230, 214, 273 |
| | | All is reconciled | 2,349, 2,514, 2,315 |
| T7 | 1523300906, 776035537, 673718056 | p99 | 18.4, 17.4, 19.2 |

The host withheld 24, 14 and 20 s from T3, T4 and T7 together, and 11, 19 and 12 s from the other three.

T8 ran on another machine, with 16 GiB touched. Seeds 4028871511, 190710956 and 2474830255 had a p99 of 152, 153 and 153 ms.

## On a shared machine

These ran at 42b11e8, on a machine of the same kind whose memory had not been touched first. Every audit was clean.

| Command | Cores, and other work | Seeds | Figure | Each run |
|---|---|---|---|---|
| `overload --rate 35000 --batch 50 --cpus store=2` | 32, none | 2243312799, 3001932417, 1598642262 | First stage, orders/s | 34,034, 33,929, 31,679 |
| | | | Throughput kept | 91, 93, 101% |
| | | | Refusals' p99 | **117**, 95, 88 ms |
| | | | Recovery | **6.5**, 0.25, 0.25 s |
| | | | Accepted orders' p99 | 984, 935, 985 ms |
| `rig --seconds 30` | 32, none | 778827189, 1453314697, 2985121730 | p99 | 16.1, 18.9, 20.1 ms |
| `catch-up` | 18; `anvil` or `slow-finality` beside the first two | 1289121242, 3885402931, 197450373 | p99 | **31.5, 27.4, 33.1 ms** |
| | | | Caught up in | 262, 262, 260 s |
| `T1 --seconds 30` | The same 18, none | 3615332174 | p99 | 19.2 ms |
| `slow-finality` | 14, beside `catch-up` | 3757013461, 1861421024 | p99 | **3,444, 145 ms** |
| | 32, none | 2517892690 | p99 | 20.0 ms |
| `triggers` | 8, beside a fault run | 1851365981, 1199813482, 2309532206 | The fired stops are ready | **2,264, 1,377, 2,112 ms** |
| | 24, beside the outside check | 2979186459 | The same | 265 ms; db134ba had 231 |
| `idle` | 8, beside a fault run | 3443847064, 1224823350, 3897203665 | Cores | 0.69, 0.67, 0.72 |

Running cases side by side to save time was a mistake: `triggers` and `slow-finality` missed by far, and met their goals once they had the cores. In the worst `slow-finality` the generator was 650 ms late.

`catch-up` missed even alone, by 14 ms more than T1 on the same cores. It writes 27 GiB to the disk that all five logs sync to, and so into page cache that this machine is slow to touch. On a machine with touched
memory it once had 15.6 ms. I take that for the cause, but did not trace it.

Overload's late recoveries come 5 to 6.5 s after the flood, in old and new code alike. That is about when the flood's blocks are final and saved, on a leader with two threads. That too is a guess.

## Older runs of other cases

| Command | Commit | Seeds | Figure | Each run |
|---|---|---|---|---|
| `triggers` | b7cb5eb | 1282453530, 4131907488, 3495356889 | The fired stops are ready | 338, 337, 293 ms |
| `idle` | b7cb5eb | 4271860886, 3346215383, 2783140445 | Cores | 0.68, 0.69, 0.68 |
| `rig --seconds 30` | b7cb5eb | 2017843634, not recorded, 2403396148 | p99 | **35.5 ms**, no result, **25.6 ms** |

The host withheld 101, 274 and 95 s from the three together. A time limit ended the second `rig` after 68 s; the other two took 68 and 69 s.

## Older comparisons

Machines of one kind differ: on four of them the baseline's median p99 in T1 was 20.3, 21.8, 22.2 and 24.7 ms. So only runs that took turns can be compared.
This page at commits 73ab8ec and 5678d6b has the seeds and the other figures of these runs.

| Case | Older commit | Its p99s | Newer commit | Its p99s |
|---|---|---|---|---|
| T1 | `baseline` | 19.7, 20.3, 21.8 ms | 79b0df1 | 16.3, 16.5, 18.8 ms |
| T10 | 241ca1d | 193 ms, 139 ms, 33.7 s | 3bfb1bf | 90.2, 94.8, 99.8 ms |
| T10 | 7959c6d | 235, 224, 102 ms | dd4ea56 | 13.3 s, 6.2 s, 85.0 ms |

The host withheld 112, 34 and 403 s from 241ca1d and 8, 120 and 4 s from 3bfb1bf, which flatters the change. The stores' cores fell from
9.7 to 7.8, through [the key index](key-index.md) and [the leader's lock](leader-lock.md).

It withheld 374 and 313 s from dd4ea56's two bad runs. [Stalls made on purpose](overload.md) then showed that its limit on waiting orders
made matters worse, and b7cb5eb replaced that limit.

At b7cb5eb, `overload --rate 35000` on a machine that carried 31,000 to 34,000 orders/s kept 91, 81 and 56% of its throughput, with refusals'
p99 of 190 to 703 ms and recovery in 5.75 to 9.25 s. That was a far heavier flood than the one above.

The baseline has no T10 result. Three tries of `timeout 50 kestrel bench --case T10 --seconds 15`, with each order in its own request, did not finish.
Two were waiting for finality, so a longer limit would probably have given them a result.
