# Bug 1013: a confirmed order's story had no `included_at`

**Found by** an independent tester, a model, once in a record of 150,000 orders. **Fixed** in version 9.

**How it showed.** A reorg put two tries of a guarded order into one block. The order confirmed, and its story did not say when it was included.

**Cause.** The ledger first showed the try that had reverted, and then the one that had succeeded. That changed what the order waited for, but not its block, and only a new block sets the time.

**Fix.** A story stays as it is while its order stays in the same block.

**Test.** `TestAStoryKeepsItsBlockWhenTwoTriesShareIt` failed without the fix. The tester's own script never showed it, so it was not run on real processes.
