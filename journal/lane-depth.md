# How much to sign ahead

**Problem.** A signed nonce cannot be overtaken. Behind one account's 4,500 orders on Base's preset, all 480 other stops expired, and liquidations took 36 s. But lanes that
hold too little leave blocks half empty.

**Choice.** Shallow lanes. They hold one block between them, plus 750 ms of the chain's capacity to cover the way from a block to the next send, or [less where blocks are slow](spending-calls.md#bumps-and-batches). While there is a backlog, one
lane is kept for urgent orders. An order of another tag may borrow from the next block's budget.

## The rivals

Each ran in `internal/lab/sweep`, on the same 96 markets for each chain, in C2: one tag floods the queue. They are its `-variant`s at f9c9ae3. Deep lanes hold eight blocks.
"Others" is the p99 of the other tags, less two blocks, over the ideal's. "Late" is by how many seconds the urgent p99 misses its bound. Both are median / worst.

| | Ethereum: met | Others | Late | Base: met | Others | Late | Arbitrum: met | Others | Late |
|---|---|---|---|---|---|---|---|---|---|
| Deep | 0% | 4.3 / 23 | 42 / 384 | 0% | 5.4 / 13 | 6.0 / 8.0 | 1% | 6.9 / 12 | 1.5 / 2.8 |
| Deep, one lane kept | 0% | 4.0 / 21 | −12 / 121 | 0% | 4.8 / 5.0 | −1.9 / −0.4 | 1% | 7.0 / 12 | 1.5 / 2.7 |
| Shallow, none kept | 83% | 0.2 / 0.8 | −5.6 / 18 | 100% | 0 / 0 | −0.3 / 0.0 | 92% | 0.9 / 2.9 | 0.0 / 0.5 |
| Shallow, one kept, no borrowing | 91% | 0.8 / 2.2 | −12 / −0.6 | 100% | 0.6 / 1.0 | −1.9 / −1.5 | 85% | 0.9 / 2.9 | 0.0 / 0.5 |
| **Shallow, one kept** | 100% | 0.2 / 0.9 | −12 / −0.1 | 100% | 0 / 0 | −1.9 / −1.0 | 90% | 0.9 / 2.9 | 0.0 / 0.5 |
| **The same, with 1.75 blocks on Arbitrum, not 2** | | | | | | | 95% | 0 / 2.0 | −0.3 / 0.3 |

- **A kept lane** saves urgent orders, and nobody else. It is no substitute for shallow lanes. On a first-come chain it does nothing, since nothing overtakes in the sequencer's queue.
- **Depth buys nothing in C1.** Deep lanes met it in 68% of Ethereum's markets against 99%, because equal tips spread unevenly over a pool that takes 16 from a sender.
  They gained only on Arbitrum in a surge, where a longer queue wins a larger share: a worst mean wait of 25 s against 36.
- **Borrowing** was not planned. The first sweep showed other tags waiting two to three blocks. A flood takes each block's budget the moment that it is granted, so an order that came a
  little later waited a block for its turn, and then one to be mined. Now an order with only floods ahead of it goes at once, by up to a quarter of the target. It is the sparse-flow
  rule of FQ-CoDel.
- **Arbitrum's lead** began as one block, by analogy with the ideal's two. An urgent order then always found exactly two full blocks ahead of it. Three quarters lets it into the
  second, and costs C1 up to 5% in a surge.

## Smaller decisions

- **Tags take turns in a ring.** I first planned start-time fair queueing. With a steady stream of new tags its virtual time never advances, so no tag's second order would be served.
- **A key without a tag is its own tag,** as it is for shards. Were they one tag, untagged liquidations would get one turn among 40,000 traders.
- **The kept lane is a matter of suitability,** beside a lane's lack of rights on a function. So an order that only that address can send still gets it.
- **Fewer than four lanes keep none.** Their windows limit them long before the chain does.
- **Gas is counted as it is expected,** from the function's receipts. Limits are often a quarter higher, and would leave that much of each block unused.
- **The window shrinks for late checks only.** The time that a write spends in the log used to count, so slow disks marked orders as slow.
- **Orders near their deadline skip the budget, but not the line.** Serving them first would let a flood with short expiries pass everyone.

## Other tags in a flood

C2 on Ethereum passed 98% of the sweep's markets, and I had taken its misses on real processes for bad luck. They were 4 in 28 seeds, and then 6 in 14.
The sweep's other tags traded for the whole flood, which diluted the first minutes, when blocks are full. `C2brief` stops them after 180 s, as the benchmark does.

A flood is signed as soon as a block is seen, and a little more of it than will fit. Whoever comes later offers the same tip, so theirs are always the orders that are left out.
They then sit behind a dozen calls, any of which a builder may pass over. Both changes below were built, and each was run alone.

| Other tags get | `C2brief` met, in 1,200 markets | Their p99 on real processes, 14 seeds: median; worst | Missed |
|---|---|---|---|
| Nothing | 96.5% | 39 s; 49 s | 6 |
| A lane of their own | 94.8%, of 600 | Not run | |
| One wei more | 98.0% | 38 s; 94 s | 6 of 13 |
| **Both** | 98.8% | 21 s; 74 s | 1 |

The ideal's p99 is 12 s, or 20 s when a slot is missed. Each alone gains nothing. A lane without the tip is left out whole, and the tip is no use behind a flood's calls.
At one seed an urgent order was passed over, and missed its bound by 5 ms in all three. The cost was the same in all. The runs shared a machine at a load of 40.

## What is left

On Arbitrum, when others fill the sequencer's queue, our own queue drains at our share of each block, and urgent orders wait for it. That is the 5% that miss. A shorter queue only
lowers our share. The ideal sender is allowed to put an urgent order first, which no real one can.

That last claim was half wrong, so a shorter queue was built (dd5161f). It signs 0.7 of a block ahead while others take four tenths of full blocks, for a minute after an urgent order.

| C2 on Arbitrum | The 200 markets that it was tuned on | New markets |
|---|---|---|
| 1.75 blocks | 93.5% | 94.2% of 400 |
| 0.3; 0.55; **0.7** of a block when crowded | 95.0; 97.0; 98.0% | 95.7% of 600, at 0.7 |
| Crowded from 15% of a block; shrinking in proportion | | 94.8; 94.8% of 400 |

Without the test for urgent orders it also took C3's median time from 1.01 to 1.11 times the ideal's. The markets that still miss do so as a surge begins, when 1.75 blocks are already signed.
One or two markets in a hundred were not worth three more constants, so it was removed.
