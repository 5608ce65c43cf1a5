# What the wide limit costs at the end of a block

**The problem.** Version 9 was [8% slower on Arbitrum](version-9-costs.md#arbitrum), and [the wide limit](bug-751-other-mixes-of-members.md#the-wide-limit) was suspected. It was to be won back without narrowing any limit.

**The result.** It is the whole cause, and **it has not been won back.** Most of it cannot be. Finer carriers won two fifths of it on Arbitrum, made other cases slower, and are not kept.

## Timed alone

81514072 ran beside a copy that widens nothing, on a quiet machine of 32 cores, with six runs side by side. The seeds are 640101 to 640104, and the figures are the p99 of `R2` in seconds. Every audit on this page was clean.

| Chain | Narrow | Wide |
|---|---|---|
| `arbitrum-async` | 17.3, 16.6, 18.1, 16.6 | 18.3, 17.8, 19.5, 17.8 |
| Base, with ten times the providers' gas | 12.8, 11.5, 11.3, 11.5 | 13.1, 12.3, 11.9, 11.9 |
| Base | Not run | 13.9, 13.5, 13.5, 12.9 |

So Base would miss its target of 11.6 s for the wide limit, even if [checks](four-runs.md) cost nothing. Nitro's sequencer does not ask that a limit fits, and loses nothing.

## Why most of it stays

1. The guard makes a call only if it can have its whole limit. With the 64th that a call keeps back, and the reserve, that is 3.2M gas.
2. So a carrier's limit is at least what it has used before its last member, and 3.2M.
3. A miner takes a transaction only if the block has room for its limit.
4. So no wide member begins in a block's last 3.2M, however carriers are cut or ordered. For a narrow one that is 1.2M.

Only orders with a narrow limit could use that room, and `R2` has hardly any. On Arbitrum, members get this much of a block of 32M:

| | Gas |
|---|---|
| Narrow | 27.7M |
| Wide | 25.6M |
| Wide, at best: less 0.7M of others, the 3.2M, and three carriers' own 0.19M | 27.5M |

Perfect packing would so only just match the narrow limit's ordinary packing, and it needs to know each block's room and order beforehand.

## What was tried

A small model of the miner searched some thousands of lists of sizes. It takes each lane's first carrier by age, if it fits. No list gained over 2% on Arbitrum, or 3% on Base.

| Change | Result | Verdict |
|---|---|---|
| A rollup's gas for the bytes that a carrier has, and not for the most that it could | A large carrier's spare gas fell from 4.23M to 3.87M. Blocks held 25.7M for 25.6M, and the p99 stayed at 17.8 s. | **Kept** |
| Sizes of 1.75, 0.75, 1.75, 0.375 and 1.75 | Arbitrum 18.0 and 17.8 s, for 17.8 and 17.8. `R7` with quick blocks 13.0 and 12.1 s, for 12.1 and 12.3. The model had promised 1 to 3%. | No gain |
| 1.75, 1, 1.75, 0.5, 1.75 and 0.25 | Arbitrum 17.5 and 17.8 s, with 0.5% more gas | Too little |
| 2, 1, 2, 0.5, 2 and 0.25, on the quiet machine | Arbitrum 18.0, 18.0, 18.8 and 17.5 s, for 18.0, 17.6, 18.8 and 17.8. Base 13.3 to 13.4 s, for 12.4 to 12.7. | Larger checks leave providers idle |
| The same, only while three blocks of gas are out (4af4cfc4) | See below | Lost |
| A wei more tip for larger carriers, so that small ones come last | 1 to 3% more in the model | Not built. A small one would hold up its lane, and a wei already has a meaning. |
| Outbid the highest 8% of a block, since others get its end anyway | Up to 3M on Base | Not built. It buys time with fees. |

Rows that do not say otherwise had five cores of a shared, busy machine. The last that was built ran in turn with 08a8f0ff on the quiet one, with seeds 640102 to 640104:

| p99, s | Today's sizes | Finer in a deep backlog |
|---|---|---|
| `R2`, Arbitrum | 18.0, 19.3, 17.8 | **17.3, 18.8, 17.3** |
| `R2`, Base | 13.5, 12.5, 12.5 | 12.7, 12.9, 13.1 |
| `R2`, Nitro | **13.1, 12.6, 12.8** | 13.5, 12.9, 13.1 |
| `R4`, Arbitrum | **18.8, 19.8, 18.6** | 19.1, 20.3, 19.8 |
| Its urgent orders | 1.3, 1.7, 1.9 | 2.0, 2.6, 1.4 |
| `R4`, Base | 19.0, 19.0, 17.5 | 16.7, 18.7, 17.7 |
| Its urgent orders | 1.3, 1.5, 1.0 | 1.8, 1.1, 2.3 |

I had taken three blocks of gas in hand and unmined for proof that blocks bind. Nitro and `R4` probably reach that while providers do, but I did not trace it. A surer sign might keep the 0.5 s.

An exchange whose venue reverts without gas can [say so](declared-reverts.md). Its members behind the first then keep narrow limits.
