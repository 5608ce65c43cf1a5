# Bug 229: after a restore, a guarded order got a try that its terms forbid

**Found by** an independent tester, a model.

**How it showed.** Four guarded orders were signed, and the stores were lost. The guard undid two by their postconditions, and skipped one that had `once`. With no loss all three fail. After the recovery each got a second carrier, and traded.

**Cause.** The recovery had its own, shorter, idea of which tries count. `noteLostMembers` kept only successes and plain reverts at the head, and `lookUpFor` never looked at `once`.

**Fix,** from version 7. Every member of a lost carrier is kept, with whether it ran first. `lastLostTry` holds them against the order's terms as live tries are held, and the order ends with that try's own reason.

**Test.** `TestALostTryCountsAsItDidInItsOwnHistory` plays each case in two ledgers, one of which loses it, and compares the ends. It crosses terms, outcomes, places, and whether the order was kept.

**Rerun.** On real processes all four fail, with one carrier each and no trade, as in the control.

**Why no judge saw it.** The judges of a recovery asked that no key trades twice, and none did. Nothing compared a recovered end with the one that was lost.

**Cost.** The stores keep a record of each lost skip for ever, as they do of each lost call.
A lost try that got a no-op, or that left no record in its carrier's receipt, still counts against nothing, since no mark names it. An order with `once` then gets one more nonce, after the first is final.
