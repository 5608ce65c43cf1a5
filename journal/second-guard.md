# The second guard, and a check that does not grow with its carrier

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

**What the raise does not cover.** A member ahead that leaves shared work undone, and uses as much more on something else, raises nothing. A run alone would have covered that.
It is left to the margin, like any other change between a check and its block: a limit is 1,000,000 unless the call needs more or has a tight `max_fee`.

## Why a tenth with a `max_fee` cost 20 s

Any order with a `max_fee` was given the tightest limit, however generous the fee. It first tried its function's last limit, which was some other order's 1,000,000, so it nearly always needed a second trial.
A member that ran and is left out [sends all behind it back](bug-224-dropped-member.md). So each carrier ended at its first such order, and the rest were checked again, alone runs and all.

Now a `max_fee` that covers the usual limit at eight times today's price, or at the chain's ceiling, is treated as none. That holds under both guards.
If it covers the raise only near the head of a carrier, the order is seated there. One that cannot pay for a raise runs alone as before, and still shares a carrier.

## Evidence

- `TestNoMemberSucceedsWithoutItsTradeWhateverThoseAheadDoOnChain` has the lane check and sign 40 random carriers on the guard's bytecode, with updates, postconditions, stated limits and all sizes of `max_fee`.
  Each is run on eight states in which any members are skipped, revert, are undone or are cheaper, and any updates are cheaper. The venue swallows a lack of gas. The same carriers without the raise must show members that succeed with no trade.
- The raise is exact to the gas on go-ethereum, under Amsterdam's rules and on anvil, in a frame too.
- The simulation has both guards, the first in a quarter of its seeds, and holds its model against both bytecodes. `model/guard.pml` has no gas, and did not change.
