# What version 5's fixes cost

**Problem.** Version 5 makes each read of a check a call of its own, and believes fewer answers from one endpoint. Those fixes stay whatever they cost, but the cost must be known.

**Result.** RPC calls an order rose from 2.4 to 12.2 in T1, and from between 1.2 and 1.7 to between 10.1 and 13.7 in C1. In the two quiet runs of each version, T1 took 4.6 to 4.7 cores against 4.3 to 4.5, and its p99 did not move.
In the third, on a starved host, version 5's p99 was 140 ms. C1's waits and fees stayed near the ideal sender's. Nothing was tuned, and no run was repeated or left out.

## Method

a40bbd0 (version 4) and 9da97a2 (version 5) ran in turn, three times each and with no warm-up, on an otherwise idle machine of 32 cores (virtual, AMD EPYC). Each used its own build, and each command a new random seed.

    go build -o kestrel ./cmd/kestrel
    ./kestrel bench --case T1 --seed SEED --json
    ./kestrel bench --case C1 --shape small --keys 16 --seed SEED --json

All twelve commands exited 0. None had a violation, a crashed node or an order that never became ready.

## T1

Rows are in the order of the runs, and times in ms. *Withheld* is the seconds that the cores waited for the host's, over a run's T1 and C1 together. *Late* is the p99 of how late the generator began its requests.
**Bold** misses the benchmark's own goal of 25 ms.

| Run | Commit | Seed | p50 | p99 | Cores | Calls an order | Late | Withheld |
|---|---|---|---|---|---|---|---|---|
| 1 | a40bbd0 | 3223582465 | 11.5 | 22.9 | 4.33 | 2.40 | 3.0 | 2 |
| 2 | 9da97a2 | 3194481037 | 12.4 | 21.5 | 4.72 | 12.17 | 2.5 | 2 |
| 3 | a40bbd0 | 2371898130 | 12.1 | 20.5 | 4.51 | 2.40 | 2.8 | 12 |
| 4 | 9da97a2 | 806867733 | 16.1 | **140.4** | 5.52 | 12.18 | 20.5 | 318 |
| 5 | a40bbd0 | 2933215710 | 13.8 | **28.4** | 4.77 | 2.40 | 3.7 | 112 |
| 6 | 9da97a2 | 3450745648 | 12.2 | 21.4 | 4.63 | 12.14 | 2.5 | 2 |

The host is the likely cause of run 4, since the generator was late too. That was not traced, and these runs cannot say whether version 5 suffers more from a starved host than version 4.

## C1

This is the `preset` cluster. A wait is the p99 until inclusion, in seconds, and cost is over the ideal's.

| Run | Commit | Seed | Chain | Market | Wait | Ideal's | Cost | Calls an order |
|---|---|---|---|---|---|---|---|---|
| 1 | a40bbd0 | 2385205204 | ethereum | rival | 108 | 108 | 1.043 | 1.728 |
| | | | base | surge | 22 | 20 | 1.121 | 1.501 |
| | | | arbitrum | rival | 43.5 | 40.75 | 1.018 | 1.314 |
| 2 | 9da97a2 | 3625119304 | ethereum | patient | 108 | 108 | 1.050 | 13.663 |
| | | | base | steady | 20 | 20 | 0.999 | 10.104 |
| | | | arbitrum | drift | 27.75 | 28 | 1.001 | 10.409 |
| 3 | a40bbd0 | 1284150321 | ethereum | fade | 108 | 108 | 1.031 | 1.701 |
| | | | base | cliff | 18 | 20 | 1.004 | 1.192 |
| | | | arbitrum | patient | 27 | 27 | 1.001 | 1.299 |
| 4 | 9da97a2 | 1265982562 | ethereum | waves | 108 | 108 | 1.078 | 13.156 |
| | | | base | cliff | 20 | 20 | 0.986 | 10.487 |
| | | | arbitrum | drift | 26.5 | 26.5 | 1.000 | 10.371 |
| 5 | a40bbd0 | 3995858713 | ethereum | surge | 120 | 120 | 1.019 | 1.699 |
| | | | base | steady | 20 | 20 | 1.024 | 1.324 |
| | | | arbitrum | cliff | 26.5 | 26.5 | 1.000 | 1.294 |
| 6 | 9da97a2 | 1674558764 | ethereum | fade | 120 | 120 | 1.022 | 12.485 |
| | | | base | patient | 20 | 20 | 1.034 | 10.490 |
| | | | arbitrum | steady | 26.75 | 26.75 | 1.000 | 10.334 |

Every run met C1's targets on every chain, with no order lost and no no-op, in the `lift4` and `async` clusters too. C1 sets no target for calls. C7's is 1.5.

Version 4 drew the harder markets: it met a `rival` or a `surge` four times, and version 5 never did. So its worse figures on Base and Arbitrum show no gain by version 5, which is unmeasured here in such markets.

## Earlier, at d2a1302

T1 ran three times against a40bbd0 when only some of the fixes were in. Only the worst run and the best, in brackets, are on record.

| | d2a1302 | a40bbd0 |
|---|---|---|
| p99 | 20.5 (19.2) | 24.5 (18.7) |
| Cores | 4.5 (4.1) | 4.6 (4.1) |
| Calls an order | 8.3 | 2.4 |

So later fixes added 3.9 calls an order. They were not measured one by one.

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

No other case was timed in these runs. C6, whose providers ration calls, has most to lose from them. Fixes made after 9da97a2, some to tips and to urgent orders, are in none of these figures.
