# Version 4 on a chain with room

Two sets of runs timed version 4 against version 3 (61c641e) in turn, three times each, on virtual machines of 32 AMD EPYC cores. Every audit was clean. Times are in ms, in the order of the runs.

## A quiet host, at a22d9ef

The host withheld 1 to 11 s of CPU in a run. These runs were short, 6 to 20 s, and each case had the machine to itself.

| | Version 3 | a22d9ef |
|---|---|---|
| T1: p99 | 17.9, 18.4, 18.7 | 18.1, 18.6, 19.9 |
| T1: cores | 6.6, 6.6, 6.9 | 4.6, 4.9, 5.2 |
| T2: all ready | 398, 415, 356 | 297, 324, 353 |
| T5: ready after a hold | 491, 439, 377 | 351, 267, 347 |
| T6: new orders ready | 273, 374, 281 | 301, 344, 440 |

One noisy pair had suggested that running a light executor on one thread doubles T1's p99. It does not. Single runs had also shown T2 and T5 as slower, and they are quicker. T6 may be slower.

## A starved host, at 7a76867

Runs lasted 60 s, and T5's 30 s. T1 and T10 ran alone, and the rest three at a time. Version 3 ran fewer cases, so T2 and T3 shared the machine with less there. It has no T12.

| | Version 3 | 7a76867 |
|---|---|---|
| CPU that the host withheld, s | 1,413, 332, 268 | 578, 502, 72 |
| T1: p99 | 59, 31, 32 | 25, 34, 21 |
| T1: cores | 9.2, 8.3, 8.4 | 4.6, 5.2, 4.3 |
| T2: all ready | 652, 625, 567 | 465, 914, 485 |
| T3, killed or paused: the leader | 380, 438, 338 | 361, 407, 358 |
| T3, killed or paused: a holder | 432, 418, 419 | 99, 267, 111 |
| T3, killed or paused: another store | 177, 155, 162 | 122, 209, 228 |
| T3, cut off: the leader | | 805, 384, 375 |
| T4: p99 | | 149, 123, 51 |
| T5: later orders' p99 | | 148, 228, 46 |
| T6: new orders ready | | 793, 535, 713 |
| T7: p99 | | 100, 163, 103 |
| T8: p99 | | 227, 251, 174 |
| T10: p99 | 41,889, 19,389, 19,757 | 20,156, 27,738, 1,171 |
| T10: pace | 0.64, 0.81, 0.83 | 0.84, 0.75, 1.00 |
| T12: p99 | | 26, 39, 19 |

The figures follow the withheld CPU more than the build, so they show only large differences: fewer cores, fewer RPC calls, and a paused holder. They do not show that T4 to T8 are no worse than before.
T6 took twice as long as on the quiet host even in the least starved run, and T10 missed by far there too. [Later runs](no-worse-than-before.md) settled T4 to T8.
