# Bug 90: during a recovery, a cancellation by prefix said that nothing would execute

**Found by** an independent tester, a model.

**How it showed.** 20 stops fell in the lost second. `cancelPrefix` gave 200 with three zeros, and after the resume their replay saved them and 20 of 20 traded.

**Cause.** The sweep listed the open orders, and took the list for whole.

**Fix.** A recovering leader marks its listings. The sweep cancels what is known and answers 504 `recovering`, also if only its position was taken during the recovery. A page has `recovering`, and `kestrel orders` says so. With nodes of version 4, the clients ask for the recovery themselves.

**Tests.** `TestACancellationByPrefixDuringARecoveryIsUnknown`, which failed first, and `TestACancellationByPrefixIsUnknownWhileARecoveryLasts` on a cluster.

**On real processes.** The call threw `UnknownOutcomeError`, and the command exited 1. The case does not cancel again, so its 20 stops still traded, but none against an answer. In the control all were cancelled.

**Cost.** "Cancel all" cannot succeed during a recovery. Cancelling by key does.

**Still open.** Between the resume and a replay's last submission, usually under a second, the call succeeds and misses those orders. The store would have to keep its claims past the resume, and bar those under the prefix. There was no attempt yet.
`TestOpenBug90ACancellationByPrefixReachesOrdersThatAreYetToBeReplayed`.
