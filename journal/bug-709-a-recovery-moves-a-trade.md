# Bugs 709 and 710: a restore changed the archive's accounts

**709 was found by** an independent tester, a model, and 710 by reading, while mending it. **Fixed.**

**709.** A restore lost orders that the archive had, and the recovery found their transactions. Each true line was then replaced by the recovery's, on the day of the recovery.
A top-up lost its payee and its value, a replayed order its token, and a closed month its trades. Each key still stood once, and the fees added up.

**Cause.** I had taken the store's order for the better one always. After a loss the archive knows more.

**Fix.** An adopted order does not replace a line with the same state, transaction and block. If that line is of an earlier day, the index notes its key, and the later day leaves it out.
Should the end change after all, the pass that sees it only marks the earlier day, so that the line leaves before its successor comes.

**710.** With over 32 days waiting, a pass left out the days that had lost lines. A key that had ended anew then stood twice until the last pass. Now only days past the last that it writes are left out.

**Tests.** `TestATradeThatARecoveryFindsKeepsItsLineAndItsDay`, with a failure at each call of the target, and `TestALostLineGoesBeforeItsNewOneComesHoweverManyDaysWait`.
The test of a whole cluster had asked that lines follow the API through a restore. It now asks that they stay as they were.
