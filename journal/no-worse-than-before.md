# Is version 4 slower on a chain with room?

**Problem.** [The first figures](version-4-figures.md) came from a starved host. They could not show that T2 and T4 to T8 were no worse than in version 3, and T6 and T7 looked worse.

**Result.** T7 was worse, and is mended. The others were not.

The builds took turns on four virtual machines of 8 AMD EPYC cores, with 3 stores, 2 signers, 3 executors and 1,500 orders/s, for 6 to 24 s a run. There is one figure for each machine, in ms. Every audit was clean.

| | Version 3 (61c641e) | 4bbda83 |
|---|---|---|
| T1: p99 | 24, 22, 33, 29 | 23, 25, 31, 27 |
| T2: all ready, on cold memory | 2,063, 2,621, 2,415, 3,638 | 2,157, 2,351, 2,347, 2,454 |
| T4: p99 | 47, 46, 66, 52 | 45, 44, 52, 52 |
| T5: later orders' p99 | 25, 50, 35, 30 | 25, 34, 31, 42 |
| T5: an underpriced nonce is cleared | 2,001, 2,062, 2,001, 2,012 | 553, 616, 549, 520 |
| T6: new orders ready | 457, 558, 575, 318 | 328, 337, 439, 412 |
| T7: p99 | 130, 153, 82, 97 | **500, 289, 496, 407** |
| T8: p99 | 156, 155, 184, 159 | 160, 163, 170, 165 |

**Cold memory.** On these machines a page that has not been touched lately costs 17 to 20 µs, and otherwise 4. T6 then took up to 5.9 s in version 3 and 1.7 s in version 4. Filling the page cache before
each run took most of that away, and was done for the rows of T6 and T7 and for all that follows.

## T7: signing everything again

The least tip follows the base fee in doublings. When the fee rose a hundredfold, each doubling had every waiting order signed again. On chain 9003, where inclusion takes up to three blocks and a replacement
begins that wait anew, almost nothing was mined for seven blocks. New orders waited behind the bumps. Version 3 signed few bumps, and paid a sixth over the least during the spike.

| Runs of 16 to 18 s | p99 | Bumps | Fees over the least, p90 |
|---|---|---|---|
| Version 3 | 82 to 153 | 950 | 1.16 |
| Every doubling is followed | 289 to 500 | 13,100 | 1.03 |
| Only after the usual wait for inclusion (f2f8115) | 3,560 to 3,685 | 3,400 | 1.03 |
| Only after a fourfold rise (c8ecf8a) | 92 to 771 | 3,500 to 5,900 | 1.03 |
| That, and new orders tip for two blocks ahead (baa7ca0) | 196 to 434 | 7,200 | 1.11 |
| **New orders tip ahead, and a signed one stays while its tip is enough for today's fee** | 132 to 251 | 4,200 | 1.03 |

Waiting was wrong because the miners' floor did rise, and one cheap nonce keeps a whole lane out. Over T7's whole 60 s the choice had a p99 of 43 and 49 ms, and version 3 of 40 and 71. It still signs two to four times the bumps.
Real chains' fees rise by an eighth a block at most, so tipping ahead costs them next to nothing.

## T6: the first executor took every lane

A trace showed all 48 lanes going to the executor that started first, in both versions. New orders then waited 130 ms in its connection, behind 14,000 open slots.

| 8 executors, 1,000/s; 8 runs | Median | Worst |
|---|---|---|
| Version 3 | 479 | 3,619 |
| Every lane at once | 664 | 3,561 |
| **No lane for an executor that has 512 slots of its chain to read** | 385 | 1,617 |

All the worst runs were on one slow machine. The limit won five pairs of eight, and lost the others by under 40 ms, so the gain is likely but not sure.

Giving each lane an inbox, so that the connection's reader never waits for one (f2f8115), lost: with 10,000 slots open it was slower in all of eight pairs. Reading 48 lanes at once only takes the CPU from the first new orders.
