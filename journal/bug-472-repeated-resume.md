# Bug 472: a repeated `recover resume` called active chains paused

**Found by** an independent tester, a model, on real processes. **Fixed.**

**How it showed.** An operator ended a recovery, made the chains active, and ran `kestrel recover resume` again. It said that each chain was paused, while they traded.

**Cause.** The executor added that sentence to every answer to the step.

**Fix.** Each shard that has been through a recovery names its paused chains, and the advice lists just those. A leader of version 6 names none, and the advice of the step before then stands alone.

**Tests.** `TestARecoverysViewNamesTheChainsThatAreStillPaused` and `TestAResumeCallsOnlyPausedChainsPaused` fail without it.

**Cost.** One more field in a shard's answer.

**Why no judge saw it.** None reads advice.

**Rerun.** On processes, the repeat says only that there is nothing to recover.
