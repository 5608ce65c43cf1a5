# What version 5's fixes cost

**Problem.** Version 5 makes each read of a check a call of its own, and believes fewer answers from one endpoint. Those fixes stay whatever they cost, but the cost must be known.

**Result.** RPC calls an order rose from 2.4 to 12.2 in T1, and from between 1.2 and 1.9 to between 10.4 and 13.1 in C1. In the two quiet runs of each version, T1 took 4.8 to 5.1 cores against 4.3 to 4.4, and its p99 was 22 ms against 19.
In the third, on a host short of CPU, the p99 was 42 ms against 27. C1's waits and fees stayed near the ideal sender's. Nothing was tuned, and no run was repeated or left out.

## Method

a40bbd0 (version 4) and 643c5a9 (version 5) ran in turn, three times each and with no warm-up, on an otherwise idle machine of 32 cores (virtual, AMD EPYC). Each used its own build, and each command a new random seed.

    go build -o kestrel ./cmd/kestrel
    ./kestrel bench --case T1 --seed SEED --json
    ./kestrel bench --case C1 --shape small --keys 16 --seed SEED --json

All twelve commands exited 0. None had a violation, a crashed node or an order that never became ready.

## T1

Rows are in the order of the runs, and times in ms. *Withheld* is the seconds that the cores waited for the host's, over a run's T1 and C1 together. *Late* is the p99 of how late the generator began its requests.
**Bold** misses the benchmark's own goal of 25 ms.

| Run | Commit | Seed | p50 | p99 | Cores | Calls an order | Late | Withheld |
|---|---|---|---|---|---|---|---|---|
| 1 | a40bbd0 | 3954700658 | 12.4 | **26.8** | 4.74 | 2.41 | 3.2 | 30 |
| 2 | 643c5a9 | 1831117759 | 14.1 | **42.0** | 5.20 | 12.16 | 3.8 | 94 |
| 3 | a40bbd0 | 603441835 | 11.9 | 19.4 | 4.40 | 2.41 | 2.6 | 7 |
| 4 | 643c5a9 | 836556239 | 13.0 | 22.3 | 5.11 | 12.18 | 2.7 | 4 |
| 5 | a40bbd0 | 859099566 | 11.7 | 19.0 | 4.31 | 2.41 | 2.5 | 3 |
| 6 | 643c5a9 | 123401341 | 12.6 | 21.9 | 4.78 | 12.15 | 2.6 | 1 |

Each run of version 5 was slower and took more cores than the run of version 4 before it. Over T1 and C1 together, the whole machine used 874 to 915 s of CPU against 793 to 802.

The host is the likely cause of both misses, since it withheld most in those runs. That was not traced, and these runs cannot say whether version 5 suffers more from a starved host than version 4.

## C1

This is the `preset` cluster. A wait is the p99 until inclusion, in seconds, and cost is over the ideal's.

| Run | Commit | Seed | Chain | Market | Wait | Ideal's | Cost | Calls an order |
|---|---|---|---|---|---|---|---|---|
| 1 | a40bbd0 | 3643543962 | ethereum | steady | 108 | 108 | 1.050 | 1.751 |
| | | | base | waves | 18 | 18 | 0.998 | 1.195 |
| | | | arbitrum | fade | 27.5 | 29 | 1.002 | 1.303 |
| 2 | 643c5a9 | 334417992 | ethereum | drift | 108 | 108 | 1.042 | 12.777 |
| | | | base | rival | 20 | 20 | 1.039 | 10.659 |
| | | | arbitrum | drift | 27 | 27 | 1.001 | 10.405 |
| 3 | a40bbd0 | 270158579 | ethereum | cliff | 108 | 108 | 1.089 | 1.761 |
| | | | base | cliff | 20 | 20 | 1.011 | 1.306 |
| | | | arbitrum | patient | 26.5 | 26.5 | 1.000 | 1.293 |
| 4 | 643c5a9 | 344517847 | ethereum | rival | 108 | 108 | 1.024 | 12.571 |
| | | | base | surge | 22 | 20 | 1.107 | 11.847 |
| | | | arbitrum | steady | 26.75 | 26.75 | 1.000 | 10.398 |
| 5 | a40bbd0 | 1223469221 | ethereum | waves | 108 | 108 | 1.051 | 1.868 |
| | | | base | fade | 20 | 20 | 1.103 | 1.262 |
| | | | arbitrum | patient | 27 | 27 | 1.000 | 1.297 |
| 6 | 643c5a9 | 597033052 | ethereum | cliff | 120 | 120 | 1.045 | 13.083 |
| | | | base | rival | 20 | 20 | 1.045 | 10.545 |
| | | | arbitrum | drift | 27 | 27 | 1.001 | 10.362 |

Every run met C1's targets on every chain, with no order lost and no no-op, in the `lift4` and `async` clusters too. C1 sets no target for calls. C7's is 1.5.

Version 5 drew the harder markets: it met a `rival` or a `surge` four times, and version 4 never did. So compare a wait with its ideal's, and not with the other version's. On Arbitrum, version 5 has met neither market in these runs or the earlier ones.

## Earlier, at 9da97a2

The method was the same. T1's runs are in order, with times in ms.

| T1 | 9da97a2 | a40bbd0 |
|---|---|---|
| p99 | 21.5, **140.4**, 21.4 | 22.9, 20.5, **28.4** |
| Cores | 4.72, 5.52, 4.63 | 4.33, 4.51, 4.77 |
| Calls an order | 12.17, 12.18, 12.14 | 2.40 in each |
| Withheld | 2, 318, 2 | 2, 12, 112 |

The generator was late too in the run of 140 ms, by 20.5 ms. The fall from that to 42 ms shows no gain, since the host withheld far less this time. The quiet runs then showed no rise in p99 over version 4, and now show 3 ms. But it is mostly version 4's figure that moved, so the size of the rise is unsure.

Every run met C1's targets and lost no order. These are the worst of each figure, on Ethereum, Base and Arbitrum. Version 4 drew the harder markets that time.

| C1 | 9da97a2 | a40bbd0 |
|---|---|---|
| Wait | 120, 20, 27.75 | 120, 22, 43.5 |
| Ideal's | 120, 20, 28 | 120, 20, 40.75 |
| Cost | 1.078, 1.034, 1.001 | 1.043, 1.121, 1.018 |
| Calls an order | 13.7, 10.5, 10.4 | 1.73, 1.50, 1.31 |

## Earlier, at d2a1302

T1 ran three times against a40bbd0 when only some of the fixes were in. Only the worst run and the best, in brackets, are on record.

| | d2a1302 | a40bbd0 |
|---|---|---|
| p99 | 20.5 (19.2) | 24.5 (18.7) |
| Cores | 4.5 (4.1) | 4.6 (4.1) |
| Calls an order | 8.3 | 2.4 |

So the fixes from there to 9da97a2 added 3.9 calls an order. They were not measured one by one.

## Whether C2 to C4 lose an order

These ran at 74f708c, on cores that other work shared, so their times are not recorded.

| Case | Seed | Result |
|---|---|---|
| C2 | 1607721368 | Did not finish: its last cancellation got no answer ([bug 120](bug-120-long-prefix-cancel.md)) |
| C2, on a quieter machine | The same | None lost, and every target met |
| C3 | 1755701248 | The same |
| C4 | 2511605295 | The same |

An earlier run of all the cases at once, at d8b89a4 on an overloaded machine, ended in C5 as C2 did, and gave no result.

## Not measured

No other case was timed in these runs. C6, whose providers ration calls, has most to lose from them. Fixes made after 643c5a9, such as those to the advice after a restore, are in none of these figures.
