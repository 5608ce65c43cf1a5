# Bug 296: an order that a lost fee bump confirmed was not found by that hash

**Found by** an independent tester, a model.

**How it showed.** A restore kept an order's first signature, and lost the bump that was mined. The order confirmed, but a lookup of its own `tx_hash` got 404, as a thief's transaction does.

**Cause.** The index held only attempts and adopted transactions, and this is neither.

**Fix,** from version 7. A checkpoint also indexes a final transaction that made the order's call in its own slot.

**Test.** `TestAnOrderIsFoundByTheLostBumpThatRanIt`.

**Rerun.** On real processes the lookup answers 200.

**Why no judge saw it.** Nothing looked up an order's `tx_hash` after a recovery.

**Cost.** One row for each such transaction. A try that was signed before version 7 gets none.
