# Chains that are full

## Problem

Every figure of the first two releases came from chains with room for 5,000 orders a second and no other users. Ethereum, Base and Arbitrum take
17, 667 and 427 orders of 300,000 gas, and others want the same room. When 9001's blocks were cut to a tenth, Kestrel bid the base fee up against
itself and lost 62% of its orders. No test could have shown that, and a smaller block alone does not show the rest: with nobody else on a chain, any tip wins,
and the base fee is all our own.

A model needed three things that pull apart:

- Kestrel must see other users only as a real node shows them, or a scheduler could pass by reading something that no real chain has.
- An ideal sender must meet the very same demand, although it sends other gas at other times.
- It must cost almost no CPU, since it shares a machine with what it measures.

## Design

**Demand is a fluid, and a function of the seed and the slot.** Outside gas waits in 56 bands, by the most that it will pay. Each slot draws its noise from
a generator seeded by the slot's number, so what one sender did to earlier blocks cannot shift later draws. What does react to a sender is the price: who can pay, who is still waiting,
and how hot tips are. `market.World` holds all that as a plain value. The chain steps one, and the ideal sender steps a copy. A test holds a
chain's headers against a `World` played alone, to the wei and the gas, on every model.

**The fluid becomes transactions only when a block is built.** It is cut into pieces of a 128th of the block, highest tip first, and merged with the pool's. They get a hash, a sender,
raw bytes and a receipt, and so the existing code for blocks, receipts and `eth_feeHistory` serves them unchanged. They are never run.

**An order burns its gas in one step.** `executeHeavy` trades, measures what that took, and hands the rest to a precompile that fails at once. It is ordinary EVM, so the same
order costs the same on go-ethereum and anvil.

| Cost, one run on a busy machine | Ethereum | Base | Arbitrum |
|---|---|---|---|
| A usual block of others' gas, written to disk | 0.38 ms, 16 kB | 0.14 ms, 5 kB | 0.08 ms, 3 kB |
| A full one | 0.73 ms, 31 kB | 0.89 ms, 32 kB | 0.70 ms, 30 kB |
| A slot of the market alone | 0.6 µs | 0.7 µs | 0.7 µs |

## What was rejected

These were rejected by reasoning, and not built.

| Option | Why not |
|---|---|
| Signed bidders in the real pool | A full Base block is thousands of them, at about 100 µs each to sign, recover and run. Their nonces and replacements would also depend on our timing, so no replay would meet the same demand. The test on go-ethereum and anvil does use real bidders, at a small size. |
| Only raising the header's `gasUsed` | The receipts would not add up, and Kestrel rightly distrusts such an endpoint. There would be no tips to learn from. |
| A surcharge on every call to the contract | It needs no change to the load, but it works only in our simulator, and would break every client that names a limit of 80,000. |
| A loop that burns gas | 225,000 gas of jumps in every check, estimate and block is the CPU that the rig must not use. |
| An L1 fee in the block log | It follows from the raw bytes, and the layout is relied on. |

## Things that were not obvious

- **A control call's block is a fault of its own.** Moving a price made a block with one transaction. On Ethereum that lowers the base fee by 12.5%, and it is a slot that the ideal never had. Leaving the fee
  alone would break EIP-1559 in plain sight, and a scheduler would take it for a floor. So such a block is padded to exactly the target, as are the blocks of a reorg to what they replace. A test
  recomputes every base fee with go-ethereum's function, through reorgs, edits and a restart. Benchmarks use `in_slot`, and make no extra block.
- **A late chain must catch up.** Go's ticker drops ticks, which on a busy machine would be missed slots for Kestrel and none for the ideal.
- **Base needs seven minutes of full blocks to reach its ceiling,** and Ethereum about ten. A spike is therefore played on a copy first, to find when it crosses, and the run begins a few slots before that.
- **Arbitrum's header does not give its room.** It says 2^50. The design had been to take the limit from the header, so the model says 2^50 too.
- **Arbitrum's fee is a sawtooth,** since backlogs are paid off once a second. A first test expected ten blocks in a row above the ceiling, and one seed had a single block before the first dip.
- **Counting a sender's queue by gas limits would have been kind.** On a first-come chain its share of a block follows from what it has queued, and generous limits would have bought room. Each counts as an order's gas at most.

## Fault runs on them

Four scenarios and one test were written beside the code that they judge, and each failed before that was whole. They ran on a busy machine, once each unless a row says otherwise.

| Run | What it demands | Before | After |
|---|---|---|---|
| `liquidation` | An urgent order passes 8,000 of one account on Base. | It came in the last of seven blocks. | The next block |
| `full-chain` | The same through eight faults, and for another account's order. No no-op, no failure. | An urgent order took 11 blocks. | It passes on all five models (three faults on `ethereum` and `9001-cut`). |
| `gap-promise` | Four shunned calls in a row, and one at its ceiling, with a takeover and an election every 20 s | A gap of 65 s on 9002, ended only by the harness | 26 s |
| `poor-endpoint` | Orders confirm through eleven ways of serving poorly. | A lane stood for the whole 60 s on an endpoint that swallowed sends. | It passes. |
| A cascade on go-ethereum and anvil, against 24 signed bidders | No loss, no no-op, and an urgent order in two blocks | On go-ethereum the urgent order was not signed until a block made room. | It passes on both. |

They compare positions in blocks, and no times, so that they hold on a slow machine. A flood is topped up before each fault: otherwise a quick chain drains it, and the rest of the run proves nothing.

They also found faults in the new code:

- **Before its first block a cluster held nothing back,** and kept no lane for urgent orders. A test that waits for the cluster to settle never meets that.
- **One shard's flood outbid another's liquidation.** The flood left others under a tenth of the block, so the idle shard found no bid to pass, and let its own least tip stand: 0.002 gwei
  against the flood's 0.01. It took three blocks, and now two, with an election in the first. A shard now starts from the lowest tip that the others paid. Both fade it alike, so they cannot bid each other up.
- **Clearing a line of shunned calls together destroyed sound ones.** Once two in a row had been given up, every open slot went with them: 117 sound orders behind 4 shunned ones on Base. The audit's
  five promises held, so the scenario also names the only slots that may fail. Lines are now cleared a slot at a time while the 60 s allow, and that run loses none. On 12 s blocks they do not allow it, and 12 sound orders were lost behind the 4, until [the line was given more time](slot-decision.md#with-12-s-blocks).
- **After a takeover a blocked lane looked healthy,** and took new orders behind its blocked nonce.
- **An endpoint without `eth_getBlockReceipts` cost 3 s for every block,** so the follower fell behind without bound. The fallback had been tested on one block.
- **A receipt without `effectiveGasPrice` stopped the follower,** with every lane healthy.

Three failures were the scenarios' own. `gap-promise` at first sent its burst seconds after its holds, when the lanes already took nothing, so the four calls were signed one after another and took 25 s each. A `low` order on another shard than the flood rightly goes first. And `mixed` at 100 orders a second on a shrunk `9001-cut` with other users is more than the budget carries, so its
probe rightly queued for over a minute.

## What it does not show

The demand is invented, with elasticities from 0.03 to 1.5. Published estimates for Ethereum and Arbitrum lie at or below the low end. Tips follow one smooth curve, with no bundles and no private flow.
Base's limit for a sender is a guess, and it decides how fast a cascade drains there. Rules come from the clients' source and documents: no public chain was contacted.
