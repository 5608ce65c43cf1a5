# The guard's contract, and the lens

**Problem.** A cascade is limited by the chain's gas, and Kestrel already matched an ideal sender of one transaction an order. The only way past that is to
need less gas. A throwaway contract had shown that 40 Aave V3 liquidations in one transaction take 0.47 of their plain gas, mostly because storage stays warm.
It had none of the safety that money needs. This page is about the real contract, which cannot be upgraded and so must be right at once.

The lens shares its code. A condition that a check reads through the lens is then read in the same way on chain.

## What it costs

Gas for each order, on anvil, with the published bytecode of Aave V3 (`@aave/core-v3` 1.19.3) and Uniswap V3, and stand-ins for tokens and price feeds.
The ratio is to a plain order without a mark.

| | Plain | Alone | 10 | 40 | 120 | Throwaway, 40 |
|---|---|---|---|---|---|---|
| Aave liquidation, its health checked on chain | 305,432 | 1.19 | 0.53 | **0.48** | 0.47 | 0.47 |
| Aave liquidation, a price checked | 305,432 | 1.11 | 0.47 | 0.41 | 0.40 | 0.40 |
| Uniswap swap, a price checked | 99,859 | 1.22 | 0.56 | 0.51 | 0.49 | 0.47 |
| The same over 20 pools in turn | 100,276 | 1.22 | 0.88 | 0.67 | 0.55 | 0.64 |

So safety costs about 2,800 gas a member more than the throwaway, and 420 more for a condition. `TestTheGuardsOwnGas` counts the guard's whole
cost for a call that does nothing, calldata included: 15,650 gas alone, 6,007 each for 10, **5,203 for 40** and 5,025 for 120. The target was 6,000 for 40.
A lone swap costs 22% more than a plain one, which is above the 18% that the throwaway promised. The margin on Aave is thin: 0.48 against 0.50.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| Encoding | ABI, or packed | Packed. By arithmetic, ABI padding about triples a member's 149 bytes of overhead, and Arbitrum closes a block at 95,000 bytes. Not built. |
| Absent tickets and value | Flags, or zeros | Zeros: 40 bytes and 160 gas a member, for fixed offsets that a reader can check. A 32M block of Aave members with a condition each comes to about 95,000 bytes, so flags are the first saving to try if bytes bind. They did, and [zeros are now left out](filling-blocks-with-carriers.md). |
| Too little gas | Revert all, as ERC-4337 does, or stop | Stop. The members that ran keep their place in the block. One record stands for all the rest, so stopping has a fixed cost. |
| The gas kept for bookkeeping | A constant, or a field | A field of the carrier. Two new ticket slots cost 44,200 gas today and 220,040 under Glamsterdam, and the contract can never change. Too small a field can only revert the whole carrier: the margin that gives a call its whole limit is a constant. |
| Undoing a call | A frame for every member, or only with postconditions | Only then. The guard calls itself, which is why nothing may be addressed to it. The frame gets the carrier's head, so shared bytes keep their offsets. |
| When an update runs | First, or for the first member that needs it | On need. Otherwise a stale carrier would still pay the oracle. |
| A target without code | Call it, or refuse | Refuse. The call would succeed and do nothing, and the price of a new account would upset the margin. A transfer to a person goes as a plain order. |
| Value | Trust the keeper's sum, or count | Count. A carrier can spend only what it brought, so a bug in the sum cannot reach what the guard holds. |
| A ticket's width | 6 bytes, as in the throwaway, or 12 | 12: a series and a number. A shard that has lost its history can draw a new series at random, with no counter to lose. |
| The owner | Immutable, or in storage | In storage, so that every guard has one code hash. A change takes two steps, and the contract refuses an owner who is a keeper. |
| Records | ABI events, or bare bytes | Bare, without topics. The same bytes are returned, so one decoder reads a simulation and a receipt. Explorers cannot decode them. |

The lens does not revert each view's frame, since storage would turn cold again. So a view's gas depends a little on the views before it. One that
nearly fills its allowance may pass in company and fail alone. It never gets another value through that, unless it reads its own gas.

## Evidence

- Every test runs on go-ethereum under today's rules and Amsterdam's, and most on anvil too. 150 seeded carriers on each are held against a model in Go, as simulated and as mined.
- 23 safeguards were removed from the Solidity, one at a time. **The first tests missed nine.** Among them were the check on who may call the inner frame, the 63/64 rule and the
  cost of copying a large input. The test of the inner frame had sent it an empty call, which failed for another reason. The test of gas used calls so small that
  the fixed margin covered both terms. With better tests two remain. Without the check of value, the refund underflows and reverts all the same. Without the outer frame's reserve, the inner one's is enough.
- `model/guard.pml` has two orders, three transactions over two guards and the plain route, and a reorg after which miners take whatever was signed. Its three searches hold, in 2.4 to 3.5 million states.
  Ten safeguards each break a promise when removed. One is easy to overlook: a carrier is dead only when its time has passed in a *final* block, since a new fork may have earlier timestamps.

## An independent test

An independent tester, a model, tried both contracts on go-ethereum, under today's rules and Amsterdam's, and on anvil. It found three faults. Each has a test in `extremes_test.go` that failed first.

| How it showed | Cause | Fix |
|---|---|---|
| Under Amsterdam, one member filled a slot and a later one cleared it, as an entry and its exit do. Both traded, and no outcome of that carrier could be read. | Clearing such a slot pays its gas back at once, so the member ended with more gas than it had. The difference wrapped round, and overwrote the record's outcome. | Gas that is gained counts as none. A share of the fee must allow for a member that used zero, and for a sum above the receipt's. |
| An update that gave change to its caller ran in the guard, and reverted in the lens. | The lens took no payment. Its source would have been blamed. | It takes one. Its format is the same. |
| Under Amsterdam, the first member's logs had the transfer of the whole carrier's value, even if it was skipped. | The chain logs that transfer before the guard runs. | The decoder drops it, and so needs the keeper's address. |

These held:

- One carrier of ten members and three updates was simulated at 3,900 to 6,200 gas limits on each node, 397 apart. It had value, new ticket slots, frames, and calls that burn their gas or need all of it. Each member had its usual outcome or was not reached, and the carrier never reverted.
- The largest that the encoder takes means the same on chain: 128 conditions, 32 updates, a tail of 65,535 bytes in a frame, and the highest ticket.
- Reading the code gave no way to run a member twice or on a false condition, to forge a record, or to spend the guard's coin. Its tokens are another matter, and the manual now says so.

The model can reach an early try, an early exit, an early rival and a move to plain, and it fails if orders cannot end. It could not reach a guarded exit whose entry had gone by another route, since every exit named a ticket.
An exit now names none once its entry is final, and doing that sooner breaks a promise. The model still has one time for a whole carrier.

The same tester checked the changes to the tests of upgrades, of the fence's window and of the benchmarks, and the audit's venue. One had become looser: the rollback to before an upgrade no longer used a field that the older version refuses. It now uses `once`.
Not tried: a real venue, Nitro, and a keeper or a target that has an EIP-7702 delegation.

## Not covered

No person has audited it. The model has no restore, so "a ticket is never reused" is left to [the ledger](carriers-in-the-ledger.md).
Under Glamsterdam, a transaction with more than 2^24 gas has a reservoir for state that passes whole into each call, so a carrier must stay under that.
