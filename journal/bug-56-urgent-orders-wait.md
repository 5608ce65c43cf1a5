# Bug 56: urgent orders waited for a lane that could not serve them

An order that is signed behind a shunned call must wait, which is a [limit](../docs/guarantees.md#what-no-sender-can-do). The bug was closed for that reason, and an independent tester, a model, reopened it:
its test has two urgent orders and three idle lanes, so a sender could have kept them apart.

**Found** by two independent testers, which were models. The open parts were known from earlier sweeps.

## Fixed: a reserved lane that cannot pay or sign

In a backlog every other lane counted as wrong for an urgent order. If the reserved lane's balance was too low, or its key was refused, the order waited while hundreds of normal ones passed.

An urgent order now remembers the lanes that could not pay for it, and ranks them and any with `slow_checks` below the rest. Such a slow lane is not reserved either.
`TestAnUrgentOrderLeavesALaneThatCannotPayForIt` and `TestAnUrgentOrderAvoidsALaneThatCannotSign` fail without the fix.
On real processes, with 12 s blocks, the order beside the poor lane was signed after 8 s, where it had been unsigned after 120 s. In the control it was signed at once. It then waits behind its lane's slower orders.
Beside a refused key, five urgent orders waited 2.2 s at most, and in the control 16 ms. Until the lane shows `slow_checks` it still gets them, and their last check blames `max_check_age`.

## Fixed: a flood lifted the base fee past the ceiling

The brake applied only once the leader had seen an urgent order, and never to the quarter of the target that is always Kestrel's.

Two rules were first tried in a market where others use the whole target, after one urgent order. Each cut the quarter to what others leave of the target, once the fee passed seven eighths of the ceiling. Neither was kept.

| The cut applies | Result |
|---|---|
| While our own gas accounts for some of the fee | The fee still passed the ceiling, at block 49. |
| Always | After 100 blocks the fee was at 93% of the ceiling, and still creeping up. Normal orders went at one a block, as they would whenever others hold the fee there. That swaps one stall for another. |

The second was turned down too soon. Where others use the whole target, any gas of ours lifts the fee for good, so normal orders stall either at the ceiling or just under it. Only the latter lets urgent ones go.
It crept because a spent budget still let one order through, and lent a quarter to newcomers.

Now normal and low orders get at most what others left of the last block's target, plus a third of the gas that would lift the fee to 96% of the ceiling. Near there nothing is lent. An order that would miss its deadline still goes.
`TestAFloodLeavesRoomUnderTheCeiling` fails without the fix, and `TestNearTheCeilingOrdersStillGetWhatOthersLeaveOfTheTarget` guards the other side.
On real processes a flood of 4,800 orders took the fee to 0.96 of the ceiling, where it had reached 1.10.

**Cost.** While others hold the fee in the last 4% under the ceiling and use the whole target, normal orders wait although they could pay. The rule does not apply on Arbitrum, whose fee follows no single block.

**With quick blocks it still passed.** An independent tester, a model, sent 2,000 orders on 250 ms blocks, and 20 of 61 blocks were over the ceiling, by a tenth at most. The limit was on each block's gas, and four blocks' worth is signed ahead there.
All that is signed and unmined is now bounded too: by what others leave of a target, plus the gas that would lift the fee to 96% of the ceiling. `TestAFloodLeavesRoomUnderTheCeilingWithQuickBlocks` failed first.
On real processes a flood of 4,000 took the fee to 0.96 of the ceiling, where it had reached 1.11. It drained in 8.5 s, and in 7.9 s before.

With two or three shards it still reached 1.10, as another independent tester, a model, showed: each took all of that gas for its own. They now divide it equally. `TestShardsShareTheRoomUnderTheCeiling` failed first,
and on real processes the fee reached 0.95 and 0.99 of the ceiling. A shard that floods alone now levels off further under it.

## Fixed: an address whose rights have returned

An unsigned order remembers each address from which it has reverted, and waited for any other lane that works. So a normal order could pass it in a lane whose rights had returned, as the simulation's [seed 8001001](bug-87-model-chain-runs.md) found.
While no better lane has room, an urgent order is now tried there again once in each block time. That costs a check each time. `TestAnUrgentOrderIsNotPassedInALaneWhoseRightHasReturned` failed first. It was not run on real processes.

## Fixed: a flood where a pool keeps fewer than the window

Such lanes look stuck for a block at a time. Fewer than four then worked, so none was kept for urgent orders, and the flood filled the last.
A stuck lane now *falters* for two blocks more than it takes to be called stuck. It counts towards the four, and other orders wait for it and stay out of the kept lane. If its last slot has just been mined, its gas still counts as signed.

I made every market of the simulation such a one, with no fault, and took out the checker's allowance.

| Rule | Markets in which an urgent order waited over 4 blocks | Normal orders over their limit |
|---|---|---|
| Before | 75 of 1,200, up to 19 blocks | 0 |
| Count such lanes towards the four, as [tried before](simulating-full-chains.md) | 20 of 400, up to 9 | 0 |
| And have orders wait for them | 4 of 400, all 5 | 1 |
| And count their gas, and divide batches by them | 4 of 2,000, all 5 | 0 |

The checker allowed urgent orders 20 blocks or more there, and now allows 7. `TestAFloodLeavesUrgentOrdersALaneWhileAShortPoolHoldsTheOthers` failed first.

On real processes that was not enough. I had let only a lane falter that had had a slot mined, and on 12 s blocks a flood that just misses its first block makes every lane stuck. The blocks now count from the first signing too.
With the model of Ethereum, four keys, a window of 256 and a flood of 1,600, each of 14 urgent orders was in the next block. Before, none had been mined when the run ended.
The cost is that a flood waits up to two more blocks before it takes the kept lane from three that are really stuck.

## Fixed: a lane that a block has left out

Only in a backlog did urgent orders avoid such a lane before it was called stuck. They now always do. `TestAnUrgentOrderAvoidsALaneThatABlockHasLeftOut` failed first. It was not run on real processes.

## No fault: a lone busy shard

Shards divide the room under the ceiling equally, which might have slowed one that floods alone. On real processes 4,000 orders of one tag took 5.2 s with 1, 4 or 8 shards, and 7.1 to 7.2 s with the ceiling at 1.5 times the base fee.

## Fixed: urgent orders that fall due together

They shared a batch, and so a lane. Now each ends its batch while there is an idle lane for every other that is ready. `TestUrgentOrdersDoNotWaitBehindOneThatMinersShun` failed first. It was not run on real processes.
Each then pays for a check of its own, about seven calls, and waits for the gap between two batches. More orders than idle lanes still share one, and a signed order cannot move, which is the limit above.

## Fixed: a burst that one block could take

That is no backlog, so it used every lane, and a pool that keeps fewer than the window needed several blocks for it. A lane is now also kept once the orders pass what the preset says that the pool keeps.
A chain with the preset's window is not slowed. `TestABurstThatFitsInABlockLeavesUrgentOrdersAShortLane` failed first. A pool that keeps fewer than the preset's still needs `max_in_flight_per_signer`.
