# Bug 875: a blocked stop that moved to another chain left a ghost

**Found by** an independent tester, a model. **Fixed.**

**How it showed.** 120 blocked stops were revised to another chain and cancelled. `status` went on counting them, and raised `stops_blocked`. Once their old trigger was false, the leader wrote up to 279 entries a second until the next election.

**Cause.** The leader gave a change only to the book of the order's new chain. The old book kept proposing that the stop go back to rest, and the ledger kept passing over that, since the revision had changed.

**Fix.** The book of the chain that an order leaves gets the change too.

**Cost.** None.

**Tests.** `TestABlockedStopThatMovesToAnotherChainLeavesNothingBehind`, and the judge that it uses, which is for this whole kind of bug. `TestALeaderKnowsNothingThatANewOneWouldNot` runs it after storms.
It builds a second leader from the ledger, and compares their counts. Once every order has ended, it measures the log's growth, and searches the leader's memory for orders that it still holds in a map, a list or a tree. That search knows no field by name, so it also sees [bug 831](bug-831-guarded-stops-kept-their-room.md), and covers whatever is added later.
