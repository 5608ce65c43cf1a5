# Bug 354: a rollback into a recovery leaves old cursors valid

I **found** it in the simulation, with the test of [bug 352](bug-352-rollback-into-a-recovery.md). It needs a rollback of every disk, the signers' too.

**How it shows.** The disks go back to a time during a recovery. A subscriber's cursor from the lost history is still accepted, so it misses events.

**Cause.** Only the beginning of a recovery voids cursors. The old recovery takes the lost transactions for those of its own rollback, so no new one begins.

**Fix,** from version 7. A lost transaction that shows after a restart begins a recovery. That now holds during one too, if that recovery had read the chain up to its head before the restart.

| Option | Verdict |
|---|---|
| Begin afresh at every restart during a recovery | Every subscriber would lose its place, and every client replay, after a plain power cut. Not built. |
| Only for a transaction beyond a final fence | Misses a snapshot from before the fence. Not built. |

**Test.** `TestARollbackIntoARecoveryVoidsItsCursors`. The open test passed by chance once the fence was paced, since that changed how many events came first. It now demands that the cursors are void.

**Cost.** If the power fails during a recovery, and a call of the first rollback is mined after that, the recovery begins again for nothing.

**What is left.** A lost history that shows on no chain goes unnoticed, as it does outside a recovery. So does this one below version 7. Both are [bug 375](bug-375-rollback-that-no-chain-shows.md).
