# Fewer bytes, less gas and fuller blocks

**Problem.** In case R2, a guarded cascade should take half the ideal sender's time and a second, 1.3 times a bare batch's gas, and 0.25 calls an order. [All three missed](guard-figures.md).

## Where a member's gas goes

These are from go-ethereum's EVM, for 30 stops of one market on the benchmark's venue.

| For each member | Gas before | After | Bytes before | After |
|---|---|---|---|---|
| The call, in a bare batch of 30 | 126,950 | 126,950 | 164 | 164 |
| The guard: mark, ticket, record and its own code | 5,180 | 5,160 | 149 | 107 |
| The trigger, which reads a price | 4,880 | 4,710 | 68 | 11 |
| A precondition on the same price | 4,890 | 690 | 67 | 9 |
| A precondition on the position's health | 24,210 | 24,270 | 135 | 109 |
| In all | 166,120 | 161,780 | 583 | 400 |

Three things changed in the contract (a745267c). A condition names its whole call by a place in the shared bytes. Bounds, values and absent tickets travel without leading zeros.
And a condition whose call equals that of the one just before it, in the same member, uses the same answer. Nothing runs between the two, so nothing can have changed.

| Not built | Why |
|---|---|
| One reading of a price for all members | It would save 4,200 gas, and meet the target. But a member may move the price for the next. |
| The guard in assembly | Its jumps and stack take 4,000 gas a member. Half of that is 1.2%, and nobody could read it in one sitting. |
| A table of addresses, or a shorter mark | Bytes no longer bind, and the gas is a few hundred. |
| Keeping a trader's orders together | Every trader of this case has one order, so it could not be measured. |

## The end of a block

On Base, blocks held 31 million of our gas, where the ideal sender gets 36. Others outbid us for about 4 million. Six carriers of 5.1 million fit, and the seventh's limit did not.
A small model of the miner gave the members' gas in a block, without each carrier's fixed 190,000.

| Carriers, in millions on Base | Base | Arbitrum | Ethereum | Carriers in a block of Base |
|---|---|---|---|---|
| All of 5 | 31.3 | 27.0 | 46.7 | 6.4 |
| All of 7.5 | 29.7 | 23.8 | 46.0 | 4.0 |
| 7.5, 7.5 and 2.5 in turn | 32.9 | 27.3 | 47.4 | 5.7 |
| **8.75, 6.25, 8.75 and 2.5** | 33.2 | 27.3 | 47.5 | 5.1 |

Most mixtures that have a small size do about as well. One large size that just fits would do too, but loses a quarter of the block whenever others take a little more.

## What each change gained

Each is one run with seed 11, on four cores of a busy machine. Each row adds to the last.

| | Base: p99 | Gas | Calls | Arbitrum: p99 | Gas | Calls |
|---|---|---|---|---|---|---|
| None | 12.9 s | 167,500 | 0.33 | 19.3 s | 168,800 | 0.32 |
| The format | | | | 16.8 s | 164,200 | 0.32 |
| A large carrier is checked on two endpoints (76efbfc6), is [kept whole](following-a-reorg.md), and is [not rehearsed](batching.md) | 12.1 s | 162,600 | 0.23 | | | |
| Mixed sizes (531dabd6) | 11.5 s | 161,000 | 0.24 | 16.4 s | 162,300 | 0.22 |

On Ethereum, one missed slot had cost 1,154 polls, which is 0.77 calls an order. It now gets three for each executor and endpoint, where two endpoints push (7f67a014). With all the changes, that seed's calls fell from 1.82 to 0.89.
If every subscription dies at once, a block can now be noticed a third of a block time late.

## Where it stands

1e7572f9 and all these changes ran in turn with new seeds, on an idle machine of 32 cores. Every audit was clean.

| | | Target | Before | After |
|---|---|---|---|---|
| Base | p99, s | 10.4 | 11.9, 11.5, 11.7 | **11.5, 11.1, 11.3** |
| | Gas over a bare batch's | 1.3 | 1.355 | **1.306** |
| | Calls an order | 0.25 | 0.25, 0.31, 0.28 | 0.22, 0.19, 0.19 |
| | Fees over the ideal's | 0.5 | 0.31, 0.31, 0.27 | 0.37, 0.40, 0.45 |
| Arbitrum | p99, s | About 15 | 19.6, 19.3, 19.3 | **16.3, 16.6, 16.6** |
| | Gas over a bare batch's | 1.3 | 1.369 | **1.316** |
| | Calls an order | 0.25 | 0.34, 0.30, 0.34 | 0.21, 0.21, 0.24 |
| | Fees over the ideal's | 0.5 | 0.18, 0.12, 0.12 | 0.13, 0.13, 0.15 |

Base's gain in time is about as large as the spread of the runs. Its fees were higher in all three, but each run drew its own market. On seed 11 they were 0.51 before and 0.49 after.

- **Base cannot meet its target at the ideal's share of a block.** At 36 million a block, this gas takes 10.0 s, and the first three blocks pass before a carrier can be in one.
  The other 0.7 s is the ends of blocks, and tips that trail the others' in the first seconds. Each carrier's limit has a condition's whole allowance of a million. With `view_gas = 300000`, seed 11 took 11.3 s in place of 11.5.
- **Arbitrum** is now bound by gas too. Whole blocks of 32 million would take 14.2 s, and 0.5 s to begin. We get about 29.5 million.
- **Ethereum** took 84 s before and after, in one run with a missed slot. Its gas is now 1.297 times a bare batch's. Five blocks would have to hold 50 million of ours each, and held 47 to 52 in the logged run.
  Its calls cannot reach 375 in all: 55 carriers take about 220, and suggested tips and following about 200.

## An independent test

An independent tester, a model, ran about 4,700 random orders at a venue of its own, on anvil and on go-ethereum, under Amsterdam's rules too. Members changed the values that their neighbours' repeated conditions read.
In each of 25 reorgs, the node was offered the first carrier ever sent at each open nonce, also those that had been kept from it. No order ran twice, ran on a false condition or ended untruly.
Of 600,000 mutated carriers, the signers' decoder took 312,418. The simulator's decoder read the same calls, values and bounds in each.

It found two things, both mended in 5d15d4d3:

- **A member with postconditions could be skipped as `not_reached`.** Its frame gets the shared bytes, which now hold every member's conditions, and the carrier's limit counted only its own. It took over 40 KB of conditions and a small `view_gas`.
- The test that a trial leaves gas for four dear conditions had become a test of one, since they were equal. They now differ.

It did not try the new sizes of carriers in a full cascade, or Arbitrum's limit on bytes.
