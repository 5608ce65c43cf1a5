# Bug 39: an exclusive order with a false precondition stayed live

**Found** by two independent testers, which were models.

**How it showed.** An exclusive order's precondition was false, and later exclusive orders of its tag came once a second. It stayed `queued` with no last check, and traded a minute later, when the price moved.

**Cause.** A false check did not count while any exclusive order of the tag was not final, since a reorg might undo the one that made it false. Later orders passed it meanwhile, so that moment never came.

**Fix.** The failure is weighed like any other. Once it counts, the leader notes the slots that the check followed (`schedule/doomed.go`). The order is not checked again, holds up nobody, and says why it waits.
It ends when those slots are final, and starts afresh if a reorg undoes one. While its cross-check is out it keeps the tag's turn, since a newer slot would void the finding.

Holding the whole tag until the order had ended would have been simpler. It was not built, since one doomed order would then keep a stop-loss waiting for 13 minutes on Ethereum.

**Tests.** `TestAFalseExclusiveOrderFailsWhileLaterOnesKeepComing` and `TestAFalseExclusiveOrderNeitherRunsNorHoldsItsTagWhileItWaitsForFinality` fail without the fix.
The two older tests of a reorg under such a failure pass unchanged.

**On real processes** each of the testers' cases passes, and so does its control.

## After an election it ran

The note was the leader's alone. The next leader checked the order again, and it ran although its last check had said that it would end.

From version 5 the note is part of that last check, in the log: the failure, and each order that the check followed with the block that it was in. Whoever leads compares those with the ledger (`ledger/doom.go`), so a reorg between two terms counts too.
A reorg that lifts the note now replaces the last check. Before, a signed order could still say that it was about to end.

Slots would not do in place of orders: the ledger forgets whose a final slot was, and a new leader could not tell whether it had moved.

`TestAnExclusiveOrderThatHasFailedItsCheckDoesNotRunAfterAnElection` and `TestAnExclusiveOrderThatHasFailedItsCheckStartsAfreshIfAReorgFollowsAnElection` fail without the fix.
On real processes the leader was killed and the price then moved. The order failed once its tag was final, as with no election. The build before the fix traded it.

**Cost.** One more field in a stored last check. At version 4 the note is still the leader's alone.
