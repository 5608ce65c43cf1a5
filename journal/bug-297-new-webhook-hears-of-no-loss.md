# Bug 297: a webhook that was newer than the restored state got no `events.lost`

**Found** by an independent tester, a model. A webhook was added while the backup was down, and the stores were then lost. It got later fills, but nothing told it of the one that it had missed.

**Cause.** A name that the ledger does not know starts after the newest event, which was past the loss.

**Fix.** During a recovery it starts before the loss, like the others.

**Test.** `TestAWebhookThatAppearsInARecoveryStartsBeforeTheLoss` failed before. The tester's case and its control pass on real processes.

**Why no judge saw it.** Every test's webhook was as old as its cluster.

**Cost.** A webhook that is truly added during a recovery gets one needless `events.lost`.
