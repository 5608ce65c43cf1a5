# Bug 354: a rollback into a recovery leaves old cursors valid

**Open.** I found it in the simulation, with the test of [bug 352](bug-352-rollback-into-a-recovery.md). It needs a rollback of every disk, the signers' too.

**How it shows.** The disks go back to a time during a recovery. A subscriber's cursor from the lost history is still accepted, so it misses events.

**Cause.** Only the beginning of a recovery voids cursors. The old recovery takes the lost transactions for those of its own rollback, so no new one begins.

**Left to try.** Beginning a recovery afresh when it finds a marked transaction beyond a fence that was final.

**Test.** `TestOpenBug354ARollbackIntoARecoveryVoidsItsCursors` is expected to fail.
