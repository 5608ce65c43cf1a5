# Bug 352: a rollback into a fenced recovery doubled keys

**Found by** an independent tester, a model.

**How it showed.** Every disk went back to between `recover fence --wait` and `recover resume`, while 30 later calls waited at relays. The old recovery said that no lost signature could be mined, and ended. All 15 keys that were repeated traded twice.

**Cause.** A restart during a recovery relied on that recovery's fence, which had ended before the lost calls began.

**Fix,** from version 7. Each restart begins every fence anew, a recovery's too. That removes an exception. The other way was to keep the restart unproved until after `resume`, but `kestrel recover` would then still have said something untrue.

**Test.** `TestARollbackIntoAFencedRecoveryIsFencedAnew` failed because the recovery ended. It also showed [bug 354](bug-354-cursors-after-a-rollback-into-a-recovery.md).

**Rerun.** The recovery now waits for as long as blocks take nothing, which the first case did not expect. Once they take transactions again it ends, and no key trades twice.

**Why no judge saw it.** The simulation's random rollbacks always leave a witness, which begins a new recovery.

**Cost.** Each lane pays for its fence again if the stores restart during a recovery. So it does if one store restarts, and is elected before it has followed another leader.

## Below version 7

A second tester, a model, ran the case on a version 6 cluster with relays, and all 15 repeated keys traded twice. That version renews no fence, and the wait for relays is skipped during a recovery.

**Fix.** Version 6 can lengthen a fence. So a leader that follows such a restart first has each end two windows past its journal. Keeping the wait for relays would have left a sequencer's pool and a dead endpoint's.

**Test.** `TestARollbackIntoAVersion6RecoveryIsFencedAnew` failed before. I did not run it on processes. The cost is that of version 7.
