# Bug 357: after a reorg, a guarded tag waits for the finality of a success

**Open.** Found by [the judge of waits](every-wait-ends.md), in one of 1,500 seeds. `TestOpenBug357AnExclusiveOrderFollowsOneThatRanAgainAfterAReorg` shows it.

A reorg turns two exclusive orders' successes into skips. The first runs again, and the second's skip becomes final. The tag's next order then waits until the first's new success is final, and wrongly says that it waits for the second to be mined.

**Cause.** A tag remembers only the order that last took a turn, which a repeat by an earlier one does not change. Here that order has no try left to follow.

**Left to try.** Following whichever order was carried last is unsafe: an order between the two may have an open try that follows it too, and the two could then run in either order. The tag would have to list every order with an open try, and follow the last of those. That was not built.
