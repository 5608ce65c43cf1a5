# Bug 353: a restart's fence drained healthy keys

**Found by** an independent tester, a model. [The fence](restart-fence.md) made it.

**How it showed.** Four healthy keys had 0.0015 coins each on the model of BSC. After a power cut, 200 no-ops left them all `unfunded`, and nothing was signed.

**Cause.** The fence could spend the whole balance, as a recovery's may.

**Fix.** A restart's fence has as many no-ops as half of the balance beyond the reserve pays for, at the market's price. None is opened from the reserve. Once they are mined, the lane shows `unfunded` until the chain goes on.
An open call reserves about twice a no-op's price or more, so a lost history had no more calls open than that. The holder decides, since a new leader may know no price yet.

**Test.** `TestARestartsFenceLeavesAPoorKeyAbleToTrade` failed before.

**Rerun.** The urgent order is signed after 7.1 s.

**Why no judge saw it.** The test of a poor lane had a rich one beside it, which took the order.

**Cost.** The chain waits 2 s more for such a lane. Each restart, or change of holder during one, can halve what is left, so a key that could pay for only one order may still be left short.
If the key was richer or fees were lower in a lost history, a lost call may lie beyond the shorter fence. That is within [bug 215](bug-215-rollback-beside-a-down-endpoint.md).

## Bumps

A second tester, a model, had blocks skip the fence for 10 to 25 s. Its bumps were not held to the half, and left every poor key `unfunded`.

**Fix.** [Bumps count against the half, and each tip is bounded by the balance](fence-within-means.md). A new holder counts what the last one spent.

**Tests.** `TestBumpsOfAFenceLeaveAPoorKeyAbleToTrade` failed before. `TestAPoorKeyCanTradeAfterItsFenceIsLeftOutUntilItsLastTurn` and `TestAPoorKeysFenceMeetsAHiddenPriceOrSaysThatItLacksFunds` were written with the fix.

**Rerun.** On processes, with blocks skipped for 25 s, four keys of 0.0015 coins had been left with 0.00024, and none traded. Now each trades and has 0.00136, with or without a quota of 60 requests a second.
