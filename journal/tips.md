# Where the tip comes from

**Problem.** Each lane asked an endpoint for a tip, and added a margin. In a cascade the blocks are ours, so the suggestion was our own last tip, and it compounded. Newer
transactions outbid our older ones, and one endpoint that suggested 150 gwei was paid 150.

**Choice.** The leader sets one tip for all lanes, from what *others* paid in the last block: a quarter more than the bid that must be passed to fit the gas that we want.

## Suggested, or learnt

Both ran in `internal/lab/sweep`, on the same 96 markets for each chain. The rival is `-variant suggested` at f9c9ae3. It offers half more than go-ethereum's oracle, which is
the 60th percentile of the three lowest tips in each of 20 blocks. Ratios are to the ideal sender, as median / worst.

| | Learnt: met | Time | Cost | Suggested: met | Time | Cost |
|---|---|---|---|---|---|---|
| C1, Ethereum | 99% | 0.78 / 1.11 | 1.04 / 1.11 | 10% | 1.33 / 2.70 | 1.10 / 3.50 |
| C1, Base | 98% | 0.80 / 0.90 | 1.01 / 1.32 | 84% | 0.80 / 2.30 | 0.91 / 1.13 |
| C2, Ethereum | 100% | 0.24 / 0.93 | 0.96 / 1.12 | 3% | 3.25 / 17.9 | 1.03 / 4.56 |
| C2, Base | 100% | 0 / 0 | 1.04 / 1.23 | 10% | 2.74 / 13.0 | 1.02 / 1.51 |

I expected the suggestion to be fast and dear. It is mostly slow: it prices the last place in a block, and we want nine tenths of it. It also costs a call for each lane and block.

## The margin

These ran on 120 other markets for each chain. Each cell is the percentage met, and the worst cost.

| Margin over the bid; left to others; fading after a full block | C1x5, Ethereum | C1x5, Base | C2, Ethereum | C2, Base |
|---|---|---|---|---|
| 1.5; a tenth; 0.9, as in the model | 99, 1.09 | 96, 1.79 | 98, 1.09 | 97, 1.64 |
| 1.15; a tenth; 0.9 | 99, 1.15 | 100, 1.17 | 99, 1.21 | 98, 1.15 |
| 1.15; a fifth; 0.9 | 61, 1.67 | 100, 1.05 | 87, 1.98 | 98, 1.03 |
| 1.25; 0.15; 0.8 | 96, 1.33 | 100, 1.04 | 93, 1.61 | 98, 1.03 |

I took 1.25, a tenth and 0.9, between the first two. Leaving more to others is cheaper only on Base. On Ethereum it is dearer, because the cascade lasts longer while others hold the fee up.

Fading the tip's *ratio* to the base fee looked better still: on Ethereum the fee rises an eighth a block, so every second block outbids a fading tip. It gained a point in C1. But a tip that creeps up by
less than a tenth makes new transactions pass older ones that cannot yet be replaced. C2 on Ethereum fell from 99% to 63%, and one order was given up. It was dropped.

## A rise must be worth its bumps

On Base's 200 ms blocks, C2 had five times the bumps of the older model, and missed its time in two runs of three. The tip ran in a sawtooth: one outside bid too many lifted it by a quarter, and it faded for two blocks.
Each rise had a block's worth of waiting calls signed again, which put them all ahead of the other tags' next orders. I had guessed at the first offer, which plays no part in full blocks.

The tip now stays while a higher one would win under 3% more of the block. These are medians of 24 markets of Base, with the worst in brackets.

| Left to others; worth a rise | C1: time | Cost | Bumps an order | C2 for 180 s: met | Time |
|---|---|---|---|---|---|
| 10%; any, as before | 0.97 | 1.16 (1.37) | 0.36 | 88% | 0.54 (1.22) |
| The same, fading once a second | 0.96 | 1.15 (1.42) | 0.18 | 67% | 0.44 (2.39) |
| The same, with a margin of 1.11 | 0.97 | 1.05 (1.15) | 0.51 | 8% | 2.02 (2.24) |
| 12%; any | 0.98 | 0.98 (1.03) | 0.29 | 88% | 1.17 (1.77) |
| 10%; 2% | 0.99 | 0.96 (1.04) | 0.10 | 100% | 0.31 (0.62) |
| 10%; 5% | 1.01 | 0.85 (1.02) | 0.06 | 100% | 0.04 (0.24) |
| **8%; 3%** | 0.98 | 1.03 (1.19) | 0.07 | 100% | 0.00 (0.17) |

The wait is the main figure, so I took the one that gives up least of it: under 1%. BSC went from 1.20 to 1.09 of the ideal's cost, and from 0.33 to 0.08 bumps. Ethereum's bumps went from 0.16 to 0.10, and Arbitrum's worst from 0.38 to 0.19, at the same times.
On real processes, C2 on Base with seed 1 signed 467 bumps where it had signed 4,500 to 5,100, and its time ratio was 0.70 where it had been 1.20 to 1.48. That was one run, on a busy machine.

## Two additions

- **The tip follows the gas that is wanted,** not the budget. The model always priced a whole budget, so a lone order on a calm chain would have outbid nine tenths of a block.
  Between two blocks the tip only rises, so that a lane's later order is not held up by a cheaper one before it.
- **A floor is learnt from our own inclusions.** Some chains ignore tips under a level that no block shows. If two blocks had room, and the second took only our replacements, their lowest
  tip becomes the least. An outage of inclusion looks the same, so one lesson raises it at most sixteenfold, and it lapses after a minute, or longer if it keeps returning.

## When a tip lapses

Only a block used to lower a tip. On a chain without empty blocks, a floor of 31 gwei kept out the one order that would have brought a block, for good (seed 2274194 at bb0228c). The last block's bids could do the same.
Now `max_head_age` without a block counts as an empty one there: the bids are forgotten, and a floor that has had its time is dropped. The base fee still needs a block to fall.

A raise follows an endpoint's suggestion, so a wild one can teach a floor of 15 gwei (530033 at 13eb173, 2089984 at bb0228c). Every order paid that for a minute, and those with a lower `max_fee` waited.

| Option | Verdict |
|---|---|
| Learn only twice the highest tip that failed | An honest suggestion would no longer help, so a true floor would take more lessons. |
| Drop the floor when an outsider is mined under it | Some chains' own transactions pay no tip, and a quiet chain has no outsiders. |
| Keep a first floor for 15 s, or five blocks | Chosen. A true floor costs one more lesson, and then lasts as long as before. |

The first two were weighed by argument, and not built.
