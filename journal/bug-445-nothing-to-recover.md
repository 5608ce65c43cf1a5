# Bug 445: `kestrel recover` had "nothing to recover" while lost calls halted every chain

**Found by** an independent tester, a model, in two runs on real processes.

**How it showed.** Every disk was rolled back, and the lost calls were still pending. They halted the shard. `kestrel recover` said that there was nothing to recover, and the manual says that the operator is then done.

**Cause.** A pending nonce is only a doubt, and begins no recovery. The command knew of recoveries and mined transactions, and not of doubts.

**Fix.** A shard's answer names any doubt about its journal that halts it. The step is then `settle`, and the advice says when to begin a recovery.

**Tests.** `TestARecoverysViewNamesADoubtForAsLongAsItHaltsTheShard` and `TestAShardThatMayHaveLostDataIsNotSaidToHaveNothingToRecover` failed first.

**Why no judge saw it.** The simulation's operator waits until a recovery has begun.

**Cost.** One more field in that answer, which a leader of version 6 leaves out.

**The fix hung `recover fence --wait`,** as another tester found. It waited for a `settle` that belongs to no recovery. It now waits only while a shard recovers. `TestAWaitForTheFenceLastsOnlyWhileAShardRecovers` fails without that.

**The rest.** Until the chains had been read there was no doubt yet, so the command still had nothing to recover. That tester saw it in two of three runs.
A shard's answer now also names a configured chain that has yet to clear a restart, and the step is `settle` until none has. `TestARecoverysViewNamesAChainThatHasYetToBeCompared` and `TestAChainThatIsNotComparedIsNotSaidToHaveNothingToRecover` failed first.

A chain that is dead or paused keeps that answer up, which is true. A rollback that no chain shows is still [bug 375](bug-375-rollback-that-no-chain-shows.md).
