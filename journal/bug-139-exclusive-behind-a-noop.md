# Bug 139: an exclusive order is signed behind a no-op or a revert that a reorg turns into a trade

**Found by** an independent tester, a model, first by chance in a record of clients' requests. **Open.** The last release does the same.

**How it shows.** Two exclusive orders of one tag each have the precondition that nothing has been filled. The first is cancelled and its no-op is mined, or it reverts. The second is then signed and mined.
A reorg of two or three blocks lets the first one's call succeed, and both confirm. No key runs twice, but the position is doubled.

On real processes that happened in 3 of 3 runs with a no-op, and in one with a revert. With no cancellation there was one fill, and so there was with `oco` in place of `exclusive`.

**Cause.** `Item` and `InFlight` in `ledger/groups.go` free the tag once the slot is mined, whatever its outcome. An `oco` set waits for finality in just this case.

## What is left

**Not tried:** there was no time to test a fix from outside. Unlike the general case of [bug 78](bug-78-after-the-signature.md), this one has a fix.
The likely one is to wait for finality when the previous slot holds a no-op or a revert. That would hold the tag's next exclusive order, even a stop, for 13 minutes or more on Ethereum.

`TestOpenBug139AnExclusiveOrderWaitsUntilANoopOrRevertBeforeItIsFinal` shows both cases.
