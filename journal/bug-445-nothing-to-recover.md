# Bug 445: `kestrel recover` had "nothing to recover" while lost calls halted every chain

**Found by** an independent tester, a model, in two runs on real processes.

**How it showed.** Every disk was rolled back, and the lost calls were still pending. They halted the shard. `kestrel recover` said that there was nothing to recover, and the manual says that the operator is then done.

**Cause.** A pending nonce is only a doubt, and begins no recovery. The command knew of recoveries and mined transactions, and not of doubts.

**Fix.** A shard's answer names any doubt about its journal that halts it. The step is then `settle`, and the advice says when to begin a recovery.

**Tests.** `TestARecoverysViewNamesADoubtForAsLongAsItHaltsTheShard` and `TestAShardThatMayHaveLostDataIsNotSaidToHaveNothingToRecover` failed first.

**Why no judge saw it.** The simulation's operator waits until a recovery has begun.

**Cost.** One more field in that answer, which a leader of version 6 leaves out.

**The fix hung `recover fence --wait`,** as another tester found. It waited for a `settle` that belongs to no recovery. It now waits only while a shard recovers. The tester's script passes, but that has no test.

**Still open.** Until the chains have been read there is no doubt yet, so the command still has nothing to recover. That tester saw it in two of three runs. `TestOpenBug445ARecoverysViewClaimsNothingBeforeTheChainsAreRead` shows it. No fix was tried.
