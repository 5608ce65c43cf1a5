# Bug 841: a recovery made `lift --cancel` spare orders

**Found by** a reviewer, a model, who read the code and wrote two failing tests. **Fixed** in version 9.

**How it showed.** After a restore, `--cancel` left a due order, and its client's replay queued it. A recovery that began during the lift left 15,904 of 20,000.

**Cause.** *Due* was read from the state `queued`, which a recovery's hold replaces.

**Fix.** The order keeps a mark of having been due. A held order that needs no trigger counts once its time has come, since it may have been due in the lost history. See [the design](a-lift-rests-on-no-check.md).

At first a lift was also granted during a recovery. An independent tester, a model, showed that it then spared the lost orders that had yet to be replayed, and a replayed one that was `after` a confirmed order.
It is now refused until the recovery has ended, which costs nothing, since the chains are halted until then.

**Tests.** `TestALiftAfterARestoreCancelsWhatWasDue`, `TestALiftThatCancelsWaitsForTheEndOfARecovery`, `TestALiftThatARecoveryInterruptsCancelsAllTheSame`.
