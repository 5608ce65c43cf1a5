# Bug 357: after a reorg, a guarded tag waits for the finality of a success

**Found** by [the judge of waits](every-wait-ends.md), in 3 of 3,500 seeds. `TestAnExclusiveOrderFollowsOneThatRanAgainAfterAReorg` fails without the fix.

A reorg turns two exclusive orders' successes into skips. The first runs again, and the second's skip becomes final. The tag's next order then waits until the first's new success is final, and wrongly says that it waits for the second to be mined.

**Cause.** A tag remembers only the order that last took a turn, which a repeat by an earlier one does not change. Here that order has no try left to follow.

**Fix.** Following whichever order was carried last is unsafe: an order between the two may have an open try that follows it too, and the two could then run in either order. I first thought that the tag would need a new list. But each seat already names the order that it followed.
From version 7 the ledger goes back along those, past up to 256 orders with no try left, and the next order follows the one that it comes to. Those that it passes can only take a new turn. It was not tried on real processes.

**Cost.** One look-up for each order that is passed.
