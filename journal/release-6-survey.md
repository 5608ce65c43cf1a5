# The other cases, a few hours before the release

These runs are of 892d5754, not of the released code, so [the performance page](../docs/performance.md) leaves them out. They ran on an otherwise idle machine of 32 virtual AMD EPYC cores, several clusters at a time. No audit of a finished run found a violation. **Bold** misses its target.

## Three runs each

| Case | Figure | Runs |
|---|---|---|
| `r3-book` | Share of the quotas at rest | 0.11, 0.10, 0.11 |
| | First stop sent | 395, **532, 558** ms |
| | Crossed positions all due | 0.43, 0.41, 0.46 s |
| | One that drifts | 0.7, 2.5, 2.5 s |
| `r3-room` | Crossed positions all due | 0.74, 0.43, 0.37 s |
| | First stop sent, which queues with the positions | 0.6, 6.3, 7.0 s |
| `T2` | All are ready | **415**, 286, **443** ms |

## One run each

The T cases were shortened to between 15 and 25 s. The C cases had the small shape with 16 keys, and their figures are for Ethereum, Base and Arbitrum.

| Case | Figure | Plain | Guarded |
|---|---|---|---|
| `T3` | Longest wait: the leader; an endpoint; another node | 326; 181; **167** ms | Cut off at 200 s |
| `T4` | p99 | 55 ms | **158 ms** |
| `T5` | Cleared; later orders' p99 | 1.9 s; 27 ms | 2.1 s; **164 ms** |
| `T7` | p99; fees over the least | 57 ms; 1.05 | 173 ms; 1.04 |
| `T8` | p99 | 185 ms | **287 ms** |
| `distant` | p99 | **170 ms** | **227 ms** |
| `hot` | The others' p99 | **65 ms** | **190 ms** |
| `regions` | Longest urgent wait | 1.41 s | 1.35 s |
| `starved` | The p99 is back under 100 ms | At once | **Never** |
| `C1` | `time_ratio` | 0.78, 0.99, 0.99 | 0.89, 1.02, 1.04 |
| `C2` | `time_ratio` | 0, 0.76, **1.44** | 0, 0.93, 1.08 |
| | Urgent p99 within its bound | Yes | **13 ms late on Ethereum** |
| `C4` | `time_ratio`; cost over the floor | 1.00; 3.5 | 0.90; 3.1 |
| `C5`, kills | Every urgent order within its bound | Yes | Yes |
| `C6` | Share of the ideal's rate | **0.83, 0.52, 0.54** | 1.0, 8.6, 4.2 |
| `c7-quiet` | Calls an order | **9.7, 9.6, 10.4** | 1.6, 2.9, 4.1 |
| | Calls a second when idle | 0.9, **3.1, 2.3** | 0.9, **3.3, 2.04** |

`T6`, `slices` and `C3` were given too little time, and were cut off with no result.

A guarded order waits up to a quarter of a block for company, which is most of what its T cases miss by. [The distance from the floor](distance-from-the-floor.md) accounts for `C6`, `c7-quiet` and `distant`.
