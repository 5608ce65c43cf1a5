# Bug 39: an exclusive order with a false precondition stayed live

**Found** by two independent testers, which were models.

**How it showed.** An exclusive order's precondition was false, and later exclusive orders of its tag came once a second. It stayed `queued` with no last check, and traded a minute later, when the price moved.

**Cause.** A false check did not count while any exclusive order of the tag was not final, since a reorg might undo the one that made it false. Later orders passed it meanwhile, so that moment never came.

**Fix.** The failure is weighed like any other. Once it counts, the leader notes the slots that the check followed (`schedule/doomed.go`). The order is not checked again, holds up nobody, and says why it waits.
It ends when those slots are final, and starts afresh if a reorg undoes one. While its cross-check is out it keeps the tag's turn, since a newer slot would void the finding.

Holding the whole tag until the order had ended would have been simpler. It was not built, since one doomed order would then keep a stop-loss waiting for 13 minutes on Ethereum.

**Tests.** `TestAFalseExclusiveOrderFailsWhileLaterOnesKeepComing` and `TestAFalseExclusiveOrderNeitherRunsNorHoldsItsTagWhileItWaitsForFinality` fail without the fix.
The two older tests of a reorg under such a failure pass unchanged.

**Cost and limit.** The note is the leader's alone. After an election the order is checked again, and runs if it passes then. It is still `queued`, so no answer was untrue.

**On real processes** each of the testers' cases passes, and so does its control.

**Still open.** `TestOpenBug39AnExclusiveOrderThatHasFailedItsCheckDoesNotRunAfterAnElection` is expected to fail. After an election the order runs, though its last check had said that it would end. A fix must put the note in the log. There was no time to try that.
