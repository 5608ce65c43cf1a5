# Bug 267: after a rollback, `kestrel recover` gives no time to replay from

**Found by** an independent tester, a model. It rolled back every store's disk. The manual says to give clients the time that the command prints, and it printed none.

**Cause.** That time is when the newest kept order was accepted. Stores that have served their old state may have accepted newer ones since, so the ledger gives none.

**Fix,** from version 7. A rollback always ends a term, so the ledger keeps the time at which each term ended, and witnesses keep the time of their commit. The time to replay from is the end of the last term before that commit.
If a chain shows the loss, it is the end of the last term before the restart. The newest order before this leader's term would not be safe, since earlier terms may have served the old state too. Nor is the witness's term enough, since it may be lost itself.

**Test.** `TestARollbackGivesATimeToReplayFrom` failed before in each of its three cases. It replaces the open test, which asked for a time with no evidence of any, and it also demands that the time is no later than the snapshot. No judge saw it, since the tests' clients replay everything.

**Rerun.** On real processes the command prints a time.

**Cost.** Nine bytes for each term and each commit that is shown. If only the operator knows of the loss, nothing in the cluster can date it. The command then says to replay from before the snapshot.
