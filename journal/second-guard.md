# The second guard, and a check that does not grow with its carrier

**The second guard has since been deleted,** since its raise was [unsound](bug-594-parts-of-shared-work.md). Its source is in 43eba55a. The frames, the patience and the opener stay.

**The problem.** With default orders, version 7 takes 64 to 68 s for `R2` on Base, at 4.9 calls an order. [Its floor](honest-benchmarks.md) is about 10.5 s.
Each member without a `gas_limit` was also simulated alone, on two or three endpoints, so orders queued for quota beside blocks that were a tenth full.

Those runs prevent a real fault. Members ahead do shared work in the check, such as a market's funding, and are skipped on chain. The work falls to a later member, whose limit was tried without it. If its venue swallows the lack of gas, it is confirmed with no trade.

## The raise

Each member and update now carries the gas that it used in the check. The guard keeps a sum, the *raise*: that use, less what it really used if it succeeded. It adds the raise to each limit that Kestrel chose.
Gas that was spared pays for it, so the carrier's own limit hardly grows. Where it does not suffice, the member is `not_reached`.

| Question | Chosen | Rejected, and why |
|---|---|---|
| No new contract: give each member the whole use of those ahead | | A carrier's limit would be twice its use, and miners fit transactions by their limits. |
| Does a member that has become dearer lower the raise? | No | It may be dearer for a reason of its own, with the shared work still to do. |
| Is a skipped member credited with what its conditions used? | No | A view that burns its gas would hide the work. So a carrier whose members are nearly all skipped may not reach its last ones. |
| When does an update count? | From the start, until it has succeeded | An update runs only for a member that is not skipped, so it can vanish with no record. Counting it in its first member's use would let it mask the next one's saving. |
| Members that failed in the check and were left out | Their use, up to 1,000,000, is the raise with which the carrier begins | Their conditions had warmed storage. Adding it to the limits would have taught the leader wrong ones. |
| A `max_fee` | The most that the raise can be counts in the order's overhead | A cap on each member's raise needs a new outcome, and would skip a tight order whenever another is cheaper. |
| A cluster at version 7 | Its orders wait, and say why | Taking both layouts would double the contract's parsing for a few days' use. |

The guards have different selectors, so each refuses the other's carriers, and a signer can tell the layout from the bytes alone.

**A success is not always work done.** As first built, the raise missed a member whose venue undid its work and swallowed the cause. [Bug 592](bug-592-work-left-by-a-success.md) has the two rules that were added, and what is left.

## Why a tenth with a `max_fee` cost 20 s

Any order with a `max_fee` was given the tightest limit, however generous the fee. It first tried its function's last limit, which was some other order's 1,000,000, so it nearly always needed a second trial.
A member that ran and is left out [sends all behind it back](bug-224-dropped-member.md). So each carrier ended at its first such order, and the rest were checked again, alone runs and all.

Now a `max_fee` that covers the usual limit at eight times today's price, or at the chain's ceiling, is treated as none. That holds under both guards.
If it covers the raise only near the head of a carrier, the order is seated there. One that cannot pay for a raise runs alone as before, and still shares a carrier.

## Hiding the two runs

Both runs of the gas trial stay, on two endpoints. `R2` on Base lands 1,100 orders a second, so they take 720M gas a second, of the 1,500M that three providers run.
With the second guard alone it took 14 to 18 s. A trace showed why: the first wave asked for a second's gas at once, its checks ran late, and each late check was hedged, repeated and given to the third endpoint. Nothing was signed for three seconds.

Each row has seeds B, A and C: the p99 in seconds, and calls an order. Eight runs went side by side on 32 cores, with the floor at 10.5 to 10.7 s. In seed B's round the host withheld 91 s of CPU.
*Window* is [the leader's pacing](pacing-carriers.md), in an early form. *Patient* is no hedge or repeat for two thirds of a check's time. *Frames* is both runs in one call. *Spread* is any two endpoints of three.

| | p99 | Calls |
|---|---|---|
| None | 14.7, 14.0, 13.9 | 0.73, 0.62, 0.66 |
| Window | 17.1, 14.3, 14.5 | 0.60, 0.42, 0.49 |
| Window, frames | 13.7, 15.7, 16.7 | 0.38, 0.39, 0.47 |
| Window, spread | 13.3, 12.9, 13.7 | 0.41, 0.38, 0.41 |
| Window, patient | 12.5, 12.3, 11.3 | 0.34, 0.35, 0.34 |
| Frames, patient | 16.4, 13.9, 13.9 | 0.62, 0.49, 0.48 |
| Window, frames, patient | 12.5, 11.3, 11.5 | 0.28, 0.24, 0.29 |
| All four | 12.5, 11.9, 11.3 | 0.30, 0.25, 0.28 |

So time needs both the window and patience, and frames only save calls: about 0.07 an order. The run of 16.4 s also had 2,048 further transactions and as many of the audit's violations. Its logs were not kept, and it did not recur.

**Spreading was tried, dropped and taken up again.** It showed no gain above, so 203f51f4 was undone. Another engineer, a model, then saw that the far provider was dropped as too slow once a carrier added its 36 ms, so that little had been spread.
Worse, when two providers were slow none was chosen, and all three were asked, hedged and asked again: 6.4 runs for each check. Now a large carrier turns to another endpoint only if one has answered in time. If none has, all are busy.

| `R2` with an enforced condition, seeds A and C | p99 | Calls | Orders checked in vain |
|---|---|---|---|
| That rule, only for endpoints known to be far | 10.2, 9.9 | 0.25, 0.34 | 364, 343 |
| For any | 9.5, 9.8 | 0.18, 0.32 | 115, 181 |
| And spread, as it now is | 9.7, 9.7 | 0.17, 0.31 | 47, 86 |

Seed B took 15 to 16 s in all three, in a round in which the host withheld 178 s of CPU. Distance is no guide at first, because the benchmark's providers are near until just before the price moves. The cost is one lost check, where both chosen endpoints stall.

**Frames** is a contract that a state override installs and lists as a keeper. A function of the guard would have needed no override, but would be deployed for ever. Code at the keeper's address is [bug 28](bug-28-bundles.md).
A test on go-ethereum shows a venue the same sender, origin, price, gas and storage either way. A carrier with a value goes apart, since its run also tests the refund. So do all runs for a minute, once an endpoint has failed one.

**Checking further ahead** matters only on Nitro, whose full blocks come twice as often. The leader had 128M gas under way, which lasted 0.67 s at 190M a second, and the checks were idle.
It now allows twice as much while a second has more blocks than the block time allows. Seeds A and C went from 10.6 and 10.1 s to 8.9 and 8.5 s by that alone. It also made the collapse above likely, which is how that was found.

## Calls

An endpoint's cap on gas was proven for 10 s, so on Ethereum each check had a probe: 0.08 calls an order. A proof now lasts 55 s, and ends at once if a run leaves members unreached.
That also mended what an independent tester, a model, found: one endpoint's falling cap had held all guarded orders for 10 s, and now does for 0.4 s.

## The guard's own gas

A member with two conditions costs about 8,400 gas of `R2`'s 161,000: 2,300 for calldata, 860 for its record, 500 for its ticket, and the rest for the guard's code. The raise and the opening record added 239 gas a member in a batch of 40.

| Saving | Gas a member | Verdict |
|---|---|---|
| No look at a set or a prerequisite that is absent | 150 | Kept |
| Numbers in place of an enum, which the compiler checks at each use | 210 | Measured, and not kept: 0.13% for untyped outcomes in code that holds funds |
| Packing: a table of addresses, and a shared series and time | About 900, by arithmetic | Not built. It is 0.6%, for a third layout in two decoders. |

Packing would also save 75 of a member's 460 bytes, and Arbitrum closes a block at 95,000. So I measured its upper bound, on a model with ten times the bytes: 17.1, 16.5 and 17.1 s, against 17.6, 16.8 and 17.0 s.

## Where the time goes now

These are 86e57830, with default orders, on a quiet machine of 32 AMD EPYC cores. Four runs went side by side, on eight cores each. Seeds are A, B and C. No order was lost, and every audit was clean.
Version 7's figures are [its earlier ones](honest-benchmarks.md), on four cores, and were not run in turn with these.

| Chain | p99, s | Floor | Calls an order | Version 7 | Target |
|---|---|---|---|---|---|
| Base | 11.25, 11.27, 11.27 | 10.5 to 10.7 | 0.19, 0.21, 0.23 | 64 to 68 s; 4.9 | Met |
| Nitro | 7.69, 7.71, 7.84 | 7.75 to 7.88 | 0.19, 0.19, 0.22 | 59 to 62 s; 4.6 | Met |
| Ethereum | 72.1, 60.1, 72.0 | 72.5, 60.5, 60.5 | 0.72, 0.59, 0.61 | 72 to 84 s; 7.8 | Met |
| Arbitrum | 16.56, 16.83, 17.06 | 15.0, 15.25, 15.5 | 0.20, 0.19, 0.19 | 60 to 63 s; 4.6 | **Missed,** by 61, 60 and 11 ms |

The checks no longer bind. What remains is the end of each block: a carrier needs room for its limit, which is its use and about 1,200,000 more. Arbitrum's blocks held 29.9M of 32M. Nitro admits a carrier while any gas is left, which is how it passes its floor.
On Ethereum one unlucky carrier is 2% of the orders: an earlier run of seed A took 96 s, when its last two were mined a block apart. I did not trace that. Most of its calls are made whatever the load.

One run each of 4386a7ee, on four cores of a busy machine: `R7` on Aave took 48.1 s at 0.56 calls, which misses its 46.6 s and 0.5, with blocks 74 to 94% full. `R4` on Base, seed C, took 11.9 s, and its urgent orders 1.34 s.

With four cores a run, the simulated chain's own EVM is part of a check's time, and a host that withheld CPU gave 12 to 16 s on Base and Nitro.

## Evidence

- `TestNoMemberSucceedsWithoutItsTradeWhateverThoseAheadDoOnChain` has the lane check and sign 40 random carriers on the guard's bytecode, with updates, postconditions, stated limits and all sizes of `max_fee`.
  Each is run on eight states in which any members are skipped, revert, are undone, are cheaper or fail unseen, and any updates are cheaper. The venue swallows a lack of gas. The same carriers without the raise must show members that succeed with no trade.
  It also fails without the updates' use, without the runs alone, or if a member that cannot pay for the raise is signed without one.
- The raise is exact to the gas on go-ethereum, under Amsterdam's rules and on anvil, in a frame too.
- The simulation has both guards, the first in a quarter of its seeds, and holds its model against both bytecodes. `model/guard.pml` has no gas, and did not change.
