# Bug 234: one wrong receipt stopped a chain's orders from ending

**Found** on real processes by an independent tester, a model.

**How it showed.** One endpoint of three called a reverted transaction a success, and the other two took 1.5 s for receipts. The order went from `included` to `sent` and back 34 times in 90 s. No order of the chain ended.

**Cause.** The ledger undid the block, and asked for it from two endpoints. That read outlasted the leader's patience, so the lease moved. The next follower was not told to confirm the block, and had no evidence against the endpoint.
It reported the false block again. That counted as progress, and reset the patience.

**Fix.** The ledger always remembered which block it wants confirmed. The leader now tells that to every follower, and refuses that block on one endpoint's word.
Each follower that runs out of time doubles the next one's, so one gets through. The ledger's rules are unchanged.

**The same mistake.** A block's digest left out the records of a carrier's update calls. False ones from one endpoint would have passed for agreed, and been billed. The digest now has them. I found that by reading, and it has no test of its own.
While two builds follow in turn, such a block may be read once more.

**Test.** `TestAWrongReceiptIsNotBelievedAgainWhileTheOthersAreSlow` never ended its order before. My first form of it used 1.5 s, and passed without the fix: an idle follower gathers blocks, which had raised the patience above that. It now uses the tester's other figure, 3 s.
On real processes, both of the tester's orders end rightly within 6 s.

**Why no judge saw it.** The simulation's slow endpoints were slow at everything, and for 1.2 s at most. Its nodes can now be slow at receipts alone.

**Cost.** After a false receipt, the chain is followed no further until two endpoints agree on that block.

## A false receipt is still believed once

For a while the follower also held back every receipt until two endpoints agreed. That stopped the repair of stuck calls, and was undone: [bug 310](bug-310-included-on-one-endpoints-word.md). The fix above does not rest on it.
