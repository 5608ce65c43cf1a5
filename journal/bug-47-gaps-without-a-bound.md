# Bug 47: gaps with no bound

**Found** earlier, as [counting-raises.md](counting-raises.md), [fault-runs.md](fault-runs.md) and [simulating-full-chains.md](simulating-full-chains.md) tell. An independent tester, a model, showed the first part on real processes. **Partly fixed.**

## A chain without empty blocks

It makes no block for a call that it ignores, which looks like a halt. The gap was open after 120 s, beside a free lane.

After 10 s the holder now asks for a block every 3 s, and the leader has a lane with no open slot send a no-op. From version 5 the ledger takes that as it does a fence's.
The time between two blocks that both skip the call counts, so the usual trial decides. A timer would have been simpler, but it fails orders in any halt of 25 s.

`TestAnotherLaneShowsThatAnIdleChainIgnoresACall` failed first. `TestAHaltOfAnIdleChainCostsNoOrder` has one to three keys. On real processes the gap took 38 s, and a halt of 80 s cost none of three orders, with one key or two.

**Cost.** About ten no-ops for an ignored call, each shown as a `fence-…` order. A halt leaves one waiting, whose tip rises to the ceiling for no-ops.

## Full blocks with rising tips

Each bump that followed the market gave the call a new turn, so no later order ever overtook it. After 15 s as the first it now offers five times the market's tip, which a full block cannot excuse.
`TestFullBlocksHideAnIgnoredCallOnlyForAWhile` failed first, with gaps that lasted its whole three minutes. In 60 markets of each case and chain of the sweep, no order got a no-op before or after.
On Ethereum the median cost of C1 and C2 stayed at 1.04 and 0.97 times the ideal's. I did not run this part on real processes.

## A block that was taken for an outage

A lane that bumped on a block before the store told of it had an unsent attempt when the news came, and did not count that block. With 12 s blocks a `max_fee` then held its lane past 60 s, on 6 of 41 seeds of one scenario.
All 41 now pass, and `TestABlockCountsAlthoughTheBumpThatItCausedIsStillOnItsWay` failed first.

## Still open

| Part | Why | Test, expected to fail |
|---|---|---|
| An idle chain with no free lane | With no block and no other sender, nothing tells a halt from an ignored call. Its own no-op would, but signing that ends the order. | `TestOpenBug47ALoneLaneClearsACallThatAnIdleChainIgnores` |
| Full 12 s blocks take 72 s | Two blocks raise the doubt, three are the trial, and one mines the no-op. To save one, every call that missed a single full block would pay five times the tip. | `TestOpenBug47FullSlowBlocksHideNoCallPastThePromise` |
| Recoveries of 61 to 128 s, on seven seeds | They fail at a40bbd0. At their limit, six had finished the recovery and had an ordinary call stuck, so two waits seem to add up. I did not trace them further. They pass now, but any change redraws a seed, so that shows nothing. | None: I have no case that repeats. |

An idle chain with 12 s blocks is probed too slowly for the 60 s, by the rules' arithmetic. I did not run that.

**A test that a probe broke.** On a very busy machine, the cascade on anvil made no block for 17 s, and its audit found a transaction that belonged to no order. A pause of 20 s with one call open showed a probe to be such a transaction.
That audit now accepts one if the journal has it as `fenced`, and it is an empty transfer to its own sender.
