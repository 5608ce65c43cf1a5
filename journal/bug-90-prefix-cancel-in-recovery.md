# Bug 90: during a recovery, a cancellation by prefix said that nothing would execute

**Found by** an independent tester, a model.

**How it showed.** 20 stops fell in the lost second. `cancelPrefix` gave 200 with three zeros, and after the resume their replay saved them and 20 of 20 traded.

**Cause.** The sweep listed the open orders, and took the list for whole.

**Fix.** A recovering leader marks its listings. The sweep cancels what is known and answers 504 `recovering`, also if only its position was taken during the recovery. A page has `recovering`, and `kestrel orders` says so. With nodes of version 4, the clients ask for the recovery themselves.

**Tests.** `TestACancellationByPrefixDuringARecoveryIsUnknown`, which failed first, and `TestACancellationByPrefixIsUnknownWhileARecoveryLasts` on a cluster.

**On real processes.** The call threw `UnknownOutcomeError`, and the command exited 1. The case does not cancel again, so its 20 stops still traded, but none against an answer. In the control all were cancelled.

**Cost.** "Cancel all" cannot succeed during a recovery. Cancelling by key does.

**After the resume.** The first fix ended with the recovery, but lost orders come back only with each replay's last submission. Another independent tester, a model, had a caller that repeated its
cancellation get 200 in between, and 20 of 20 stops traded. From version 5 the ledger keeps the claimed keys that have no order yet, and a listing is incomplete while one has its prefix.
A key is let go when it is saved, cancelled or refused for good, or ten minutes after the resume. `TestACancellationByPrefixDoesNotSucceedWhileAnOrderIsYetToBeReplayed` was this part's expected failure, and now passes.
`TestAListingMayLackAReplayedKeyUntilItIsBackOrLongOverdue` shows that the wait ends.

So an order that got `recovering` and was then abandoned keeps its prefix's cancellations at 504 for those ten minutes, though they cancel all that is known. A client that first replays after the resume is not waited for.

On processes, that last case and its control passed.
