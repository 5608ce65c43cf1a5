# Bug 964: `lift --cancel` took a stop that had reverted before the suspension

**Found by** an independent tester, a model. It came with the fix of [962](bug-962-signed-anew-after-a-lift.md), and no release has it. **Fixed** in version 9, but for three rare cases.

**How it showed.** A plain stop fired in a wick and reverted, and the price came back. Only then was the chain suspended. The lift cancelled the stop as having been due, so its position had none when the price fell. A guarded stop was spared.

**Cause.** A plain order keeps its slot until that is final, and the lift took having a slot for being due. Nothing read the stop's trigger in that time, so it had nothing better to go by.

**Fix.** The ledger lists the plain stops whose tries are mined in vain while nothing covers them. A suspension puts those that it covers into the index of triggers. One that fires under it counts as due. A lift spares the rest.

| Option | Verdict |
|---|---|
| Spare each stop whose try was mined before the suspension | Its trigger may have been true since, unread, and another keeper may have traded it. It would trade twice. |
| Look for such stops when the suspension is set | Orders in blocks are not in memory, and there may be millions. |
| **List them as they are mined, and read their triggers** | Chosen |

My first version left the list after the index had been updated. That took the resting stop out of the index, and the ledger's test caught it.

A second tester, a model, let a spared stop fire under a later suspension, which was then released. It had left the list, so the first lift took it after all. It now stays listed with the entry in which it fired, and only later lifts take it.

A stop whose try was mined, or that fired, under an earlier suspension was still taken, though the chain had had none in between. Such stops are now listed too, with that entry. A suspension that begins after a break makes them idle again, unless a lift has taken them.

**Cost.** Up to 10,000 IDs in the shard's own record. Setting a suspension loads those orders.

**What remains.** In each of these a lift still takes a stop that it could have spared:

- It found the list full.
- A reorg took its revert back, under the suspension or after the lift, and it reverted again. It then counts as any signed order. An independent tester, a model, showed that on real processes. Keeping it listed would put an order that is sent into the index of triggers, whose keys a signed order may change. That was not built.
- It was blocked, and its trigger turned false less than 10 s before the suspension. It counts as blocked for that long, on either route.

**Tests.** `TestALiftTakesAStopThatRevertedOnlyIfItHasBeenDueSince`, and `TestALiftTakesAStopThatRevertedBeforeItsSuspensionOnlyIfItFiresUnderIt` with an election. The simulation's judge now forbids cancelling such a stop unless a reading in the log fired it. That one which fired is cancelled rests on those two tests.
`TestOpenBug964ALiftSparesEveryStopThatRevertedBeforeItsSuspension` fills the list, and `TestOpenBug964ALiftSparesAStopThatRevertsAgainAfterAReorg` has the reorg. Both are expected to fail.
