# Bug 855: one wick left a guarded run dead until finality

An independent tester, a model, found it.

**What happened.** The price crossed for one block, the call reverted, and the price then fell for good. A client's stop traded in the next block, and the run after 56, while it showed `armed`.

**Why.** Runs had no retries, so that two counters would not multiply. The first revert was the last, and no successor can pass a try that is not final.

**The mend.** From version 9 a subject [keeps its run](one-run-until-a-trade.md). A guarded one has 100 retries, and its reverts count towards the subject's pause as they happen. A subject whose plain try waits for finality shows `cooling`.

**Tests.** `TestARunTradesWhenAClientsStopDoes` and `TestAGuardedRunRetriesItsRevertsAndIsPacedAfterThree`.
