# Bug 47: gaps with no bound

**Fixed** in version 6, by [one clock](one-clock.md). The rest of this page tells of earlier versions.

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

With 12 s blocks that took 72 s: two blocks raised the doubt, three were the trial, and one mined the no-op. The doubt now comes early enough for the rest to fit, which there is after one block.
The same test, with 60 s for those blocks too, failed first. So a first call that misses one full block pays five times the tip. In the sweep's markets on Ethereum no order got a no-op, no median cost moved, and the worst rose by 1%. I did not run this on real processes.

## Seven slow recoveries

Seven seeds took 61 to 128 s to settle at a40bbd0, and I traced each there. All end alike. A raised tip floor outlasts the healing, since it is only the market, and an order whose `max_fee` is under it is signed when the recovery ends.
It offers its whole limit as its tip, blocks its lane for its 25 s, and gets a no-op. In six seeds that wait, or two of them, comes on top of the recovery's own time. In seed 9600640 successors by `rearm` each do it again, for four waits in a row.

So the simulation's limit, that every order ends within 60 s of the healing, was passed by waits that are each allowed. None of these calls held its nonce for over 30 s, and the check of gaps did not fail. I changed nothing for it.
Such an order ends as `unincludable` and not as `fee_limit`, since a block with room does not show what tip it wanted.

## A block that was taken for an outage

A lane that bumped on a block before the store told of it had an unsent attempt when the news came, and did not count that block. With 12 s blocks a `max_fee` then held its lane past 60 s, on 6 of 41 seeds of one scenario.
All 41 now pass, and `TestABlockCountsAlthoughTheBumpThatItCausedIsStillOnItsWay` failed first.

## An idle chain with slow blocks

A missing block was noticed only after two block times, and so was each next one. With 12 s blocks the gap passed 60 s, and with 8 s blocks too.
Now, once a call has waited for nearly a block and the head is older than one, its lane asks for every block of its trial ahead. Three of those and the no-op's fit in five blocks, with nothing to spare.
`TestAnotherLaneShowsInTimeThatAnIdleChainOfSlowBlocksIgnoresACall` was the open test, and now has three paces and four moments in a block. I did not run this on real processes.

**Cost.** On such a chain, a lone call that is signed in the first second after a block's time costs a probe although it is mined.

## What is left

| Part | Why | Test, expected to fail |
|---|---|---|
| An idle chain with no free lane | **No fix is possible.** With no block and no other sender, nothing tells a halt from an ignored call. Its own no-op would, but signing that ends the order. | `TestOpenBug47ALoneLaneClearsACallThatAnIdleChainIgnores` |

**A test that a probe broke.** On a very busy machine, the cascade on anvil made no block for 17 s, and its audit found a transaction that belonged to no order. A pause of 20 s with one call open showed a probe to be such a transaction.
That audit now accepts one if the journal has it as `fenced`, and it is an empty transfer to its own sender.
