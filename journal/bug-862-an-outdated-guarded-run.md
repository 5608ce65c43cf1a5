# Bug 862: an outdated guarded run had no successor until finality

An independent tester, a model, found it.

**What happened.** A trader moved a stop whose carrier was unmined. The no-op came within seconds, and the new terms 65 blocks later.

**Why.** The run was cancelled to get that no-op, and a cancelled order takes no revision.

**The mend.** From version 9 only the carrier is stopped, and the subject [keeps its run](one-run-until-a-trade.md).

**What it cost.** Such a no-op counts as a revert towards the subject's pause.

**Tests.** `TestARunTradesWhenAClientsStopDoes` and `TestAGuardedRunOutlastsItsNoopsAndIsPacedAfterThree`.
