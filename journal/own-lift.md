# Telling our own lift of the base fee from other people's

**Problem.** On 9001 cut to 500 orders/s, 20,000 orders in 20 s lost 12,389 as `fee_limit`, at about 350 times the floor's price. Kestrel filled every
block, each full block raised the base fee by an eighth, and the fee met the ceiling in 13 s. So our gas must be rationed. But a rise can also be others'
doing, and then holding back only starves our stops.

**Choice.** Do not estimate the fee without us. Count the gas that we have added as a debt, and forgive whatever the fee does not show.
`internal/store/schedule/budget.go` is the rule.

## The rules that were tried

They were compared in a block-level model, before any product code. Commit f9c9ae3 has it in `journal/fee-model`, with all its output. Each case ran on
400 seeded markets for each of three chains, at a lift of 4. Its outside demand is invented. The figures are the percentage of markets that meet the targets,
and C4's cost over the floor at 400/s.

| The lift is measured from | C1 | C1x5 | C2 | C3 | C4 | Why it lost |
|---|---|---|---|---|---|---|
| **The debt, with a quarter of the target always ours** | 99 | 99.5 | 98 | 100 | 3.4 | |
| Nothing | 67 | 30 | 35 | 100 | 327 | It bids against itself. |
| The fee before the first order | 97 | 75 | 62 | 100 | 3.4 | It starves when others lift the fee. |
| The same, with the quarter | 99 | 99.5 | 99 | 100 | 3.4 | As good, but it must be told when a cascade begins. |
| The fee before a queue formed, with the quarter | 99 | 99 | 99 | 100 | 327 | At 400/s no queue forms until the ceiling. |
| A reference that drifts towards the fee | 99 | 38 | 27 | 100 | 3.9 | It takes our lift for the market's. |
| A shadow fee, from others' gas alone | 65 | 45 | 35 | 38 | 3.4 | Others leave, the shadow sinks, and we stop. |
| The shadow, plus the demand that we displaced | 62 | 63 | 79 | 58 | 3.4 | It is right for one elasticity only. |
| Control: told the true fee without us | 99 | 99.7 | 98 | 100 | 3.4 | No sender knows it. |

| A change to the winner, in that model | Effect, in the worst market |
|---|---|
| A tenth of the target, not a quarter | 2.4 times slower |
| A half | 24 times dearer |
| The debt is never forgotten | A standing load waits 11 times longer |
| The debt is lost every 20 s, as in elections | C4 costs 31 to 55 times the floor. So it is committed with the chain's cursor. |
| Each shard counts only its own gas | 13 times dearer. So each counts all of Kestrel's keys. |
| The fee cap does the metering | A lane was blocked for over 60 s in 75% of Ethereum's C2 markets |

## The real scheduler

`internal/lab/sweep` runs the product's scheduler and slot decision in the same markets. These are 96 markets for each chain, of five cascades at once, at the
presets' lifts. Ratios are to the ideal sender, as median / worst. The rival is `-variant no-budget` at f9c9ae3.

| | With the budget: time | Cost | Without: time | Cost |
|---|---|---|---|---|
| Ethereum | 0.99 / 1.02 | 0.95 / 1.12 | 0.53 / 1.01 | 2.11 / 5.26 |
| Base | 0.96 / 0.96 | 1.05 / 1.26 | the same | the same |
| Arbitrum | 1.00 / 1.00 | 0.97 / 0.98 | 0.81 / 0.83 | 11.4 / 11.8 |

On Base five cascades never reach a lift of 64, so the budget does nothing there.

The first run on real processes had the scheduler but still the old lanes. It lost none of C4's orders, drained in 1.00 times the ideal's time, and paid 4.3 times
the floor. So that gain is the budget's alone.

## Time against cost

![Mean wait against price, for each max_fee_lift](own-lift.svg)

Each point is the median of 48 markets, with five cascades at once: `go test ./internal/lab/sweep -run TestMarkets/C1x5 -v -markets 48 -first 5000 -lift N`.

| Lift | Ethereum: mean wait, s | gwei | Base: s | gwei | Arbitrum: s | gwei |
|---|---|---|---|---|---|---|
| 1 | 1,783 | 4.5 | 1,010 | 0.02 | 546 | 0.02 |
| 2 | 1,396 | 5.8 | 372 | 0.02 | 250 | 0.04 |
| 4 | 697 | 9.0 | 81 | 0.03 | 197 | 0.08 |
| 16 | 351 | 18.6 | 48 | 0.03 | 148 | 0.29 |
| 64 | 276 | 41.5 | 48 | 0.03 | 129 | 1.07 |
| 256 | 262 | 49.3 | 48 | 0.03 | 112 | 3.83 |

Ethereum's curve bends at 16, which is its preset. On the rollups an order costs cents at any lift, while a stop loses money by the second, so theirs is 64.

## What the product adds to the model's rule

- **A floor is no lift.** T7 raises the chain's lowest fee a hundredfold. Our steady 40% of the target would then pile up as debt on a chain with room. So the debt is
  forgiven when a block is under its target and the next fee does not fall. That is not done on Arbitrum, whose fee moves only once a second.
- **An unknown chain is taken to follow Ethereum's rule.** I feared a wrong constant there. It only changes the loop's gain: the bound is read from the real fee.
- **The saved state also holds the last fee, limit and tips.** Without them a new leader would sign blind until the next block, which is 12 s on Ethereum.
- **Loads count once their block is applied,** by the cursor before and after. Keeping the highest block number seen was simpler, but one forged number would have
  frozen the budget for a term.
- **Shards share by need.** An equal split halves a busy shard's rate for the sake of one order in the other. Each now takes an equal part, or all that the others left.

## Two shards

With 16 keys split over two shards, C2 met its targets in only 84% of 200 Ethereum markets, and cost up to 3.6 times the ideal. I suspected the sharing of the budget. A trace of
one market, block by block, showed that it was the pool. A tag lives in one shard, and geth keeps 16 transactions of a sender. So a flood on 8 keys, one of them kept for urgent
orders, lands 112 a block where the ideal's 16 keys land 180. Others fill the rest, so the fee rises just as fast, and more of the flood is left to pay it.

| Two shards, 200 markets from seed 2,000,000 | C1 met | C2 met | C2's cost: median / worst |
|---|---|---|---|
| Ethereum, 8 keys each | 100% | 84% | 0.86 / 3.64 |
| Ethereum, 16 keys each | 100% | 97% | 0.98 / 1.14 |
| Base, 16 keys each | 99% | 100% | 0.99 / 1.24 |

No rule can mend that, so the manual says how many keys a shard needs. I tried not bidding for room that the lanes have no places for. With 4 keys that lowered C1's median cost from 1.06
to 0.95, but raised the worst from 5.5 to 6.8. With 8 keys a shard it raised C1's median time from 0.78 to 0.89. It was dropped.

## Not solved

Where nobody leaves as the price rises, even our quarter lifts the fee for ever, and a long flood takes it to the ceiling. Everyone then waits, urgent orders too. That was
7 of 1,500 Ethereum markets in C2, all with an elasticity of 0.05 or less, and none of 500 at a lift of 4. At worst other tags waited 386 s against the ideal's 125, and urgent orders were 110 s late.
Stopping a flood's quarter near the ceiling was weighed and not built. The other tags' gas alone keeps lifting the fee, at half the pace. And since only that quarter
pays the debt off, a lone tag would then get nothing for up to an hour.

In 2 of those 1,500 markets, or of some ten million orders, one call was given up. In the one case that I traced, builders had passed it over three times running, whatever its tip. With 12 s blocks
the 60 s leave no fourth try. `rearm` brings such an order back.
