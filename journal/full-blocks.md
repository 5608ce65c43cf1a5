# What else keeps blocks from being full

**The problem.** Once a carrier's check is cheap, a cascade waits only for blocks. [Ours held](distance-from-the-floor.md) about 35 million of Base's 40, and on `R7` half of each block went unused.

`R2`'s figures here are from a quiet machine of 32 cores, with eight runs side by side, on the seeds 3182555448, 2727087124 and 918871146. They give gas limits, so that checks do not bind. `R7`'s are single runs of Aave on anvil with seed 1, on four cores of a busy one.

## R7's half-full blocks

It was `max_fee_lift`, which is 4 on that chain. But the base fee that it held down had risen from 70 wei to 260, beside a least tip of 1,000,000. Kestrel halved its rate to keep the price from rising by 0.02%.

| Option | Verdict |
|---|---|
| A higher default for unknown chains | It would meet the benchmark, and make a real spike dearer. |
| Lift the base fee and the least tip together, everywhere | It would move Base's limit by a fifth, and every measured cost with it. |
| **The greater of today's limit, and of a base fee that lifts the least tip that many times** | Chosen. The price still rises by at most `max_fee_lift`. No model chain's limit moves. |

The p99 fell from **58.1 s to 48.0 s,** with a floor of 40.5. With the trigger [enforced](enforced-conditions.md) it is 40.1 s, at 128,000 gas an order for 150,000.

## Orders that each rest on their own position

Members of one market share its warm storage, so an order brings its market's others along. Its market was its first condition's call. A liquidation's trigger is its own health, so each was a market to itself.

An order whose first condition no other has now also stands in a second book. That is of the first trait which a recent order has shown too: a further precondition's call, or one of its own call's first six arguments.

| `R2` on Base, with each trigger on its own health | p99, s | Gas an order |
|---|---|---|
| Before | 18.2, 17.1, 16.7 | 219,000 |
| After | 15.7, 14.7, 14.3 | 192,000 |

That load reads the health twice, so it is no case of the benchmark. `R2` itself keeps its 161,400 gas.

Choosing one book by the first shared trait would have been simpler. But each market's first order shares no trigger yet, and would go astray by some argument that all have. That is 200 of `R2`'s orders, so the first book keeps its precedence.

## The end of a block

A miner wants room for a carrier's whole limit. That is its use, 8% more, and 1.15 million, of which a million is for the last call or view.
A small model of the miner gave the members' gas in a block, in millions. It takes each lane's first carrier, by age.

| | `R7`: 30, three lanes | Ethereum: 60 | Base: 40 | Arbitrum: 32 |
|---|---|---|---|---|
| Today | 25.7 | 45.8 | 32.7 | 27.8 |
| Half a million less headroom | 25.8 | 46.3 | 33.3 | 28.0 |
| 4.5% more, in place of 8% | 25.7 | 46.1 | 32.9 | 27.9 |
| Half a block signed beyond a slow one, in place of a sixteenth | 25.9 | 47.1 | | |
| Six sizes, down to a quarter | 24.5 | 46.5 | 33.3 | 27.9 |
| One lane for small carriers | 25.5 to 26.7 | 47.0 | 32.9 | 27.5 |

Nothing gains over 4%.

**The headroom that conditions need is not learnt.** With views and calls allowed 500,000 in place of a million, Base took 11.3, 11.3 and 11.1 s for 11.5, 11.3 and 11.1. Arbitrum took 16.6, 16.3 and 16.1 s for 16.6, 16.6 and 17.1.
An order without a `gas_limit` gains nothing unless its own limit falls too, and that is the margin against a venue that swallows a lack of gas. A view that catches a failed inner call could also give another value. That is too much for 2%.

**Cutting a slow block's carriers to add up to it lost.** I expected 93% of `R7`'s blocks, for 86%. It gave 79% and 50.1 s with small spare carriers behind, and 73% and 54.0 s without.
The sum is an estimate. Whenever it was a little over, a large carrier stayed out, and the miner's order is not the one in which they were handed out. It could only ever serve a chain that nobody else uses.

**Signing half a block ahead on slow blocks is not adopted.** On Ethereum without gas limits, our share of the first four blocks rose from 49.6 to 51.5 million, and one seed of three took 60 s for 72. Bumps doubled. `R7` took 48.1 s as before, and `R9` on Ethereum was level on two seeds.
It is the most promising of these, but what it costs urgent orders in `R4` was not measured.

## Small blocks

A carrier costs up to 210,000 gas before any member, and is an eighth of a block. I tried 3 million, or a quarter of a smaller block.

| `R7` with | An eighth: p99; gas an order | Larger: p99; gas an order |
|---|---|---|
| Blocks of 17 million, 1,500 orders | 34.0 s; 155,000 | 34.0 s; 152,000 |
| Blocks of 10 million, 1,000 orders | 44.0 s; 164,000 | 44.0 s; 154,000 |

What larger carriers save, they lose at the ends of blocks. The model agrees: from 8 to 24 million, no size beats an eighth by over 4%, and a quarter loses 5 to 17%. **The size stays.**

The code of these trials was not kept.

## What remains

`R7` is at 48.0 s, where its target is 46.6. Its blocks are 86% full: about 5% is the last carrier's headroom, and the rest is that only three lanes offer the miner a carrier.
It takes 0.56 calls an order, for a target of 0.5. Over half are reads of blocks, since its providers push no heads.
