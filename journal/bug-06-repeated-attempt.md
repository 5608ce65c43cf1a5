# Bug 6: two attempts with one hash stopped a store, and its backup could not be restored

**Found by** an independent tester, a model, in a review of the design.

**How it showed.** An operator lifted a stuck no-op's ceiling and put it back. The no-op was signed again at fees that it had
had before, and signatures are deterministic, so its order had two attempts with one hash. A store that had been away took both
into one checkpoint, and exited at every start with `pebble: keys must be added in strictly increasing order`.
`kestrel restore` failed in the same way, while `kestrel backup verify` passed.

**Causes.**

1. A checkpoint wrote the hash's index key once for each attempt, and a table file takes each key only once.
2. The test disk took keys in any order, so no test could see that.
3. `verify` decrypted the backup and applied nothing.
4. `slot.reissue` compared its fees only with the newest attempt's.

**The fix in the store.**

- `writeSorted` drops equal keys. No format changes, so stores and backups that are already hit come back.
  The ledger still accepts such an attempt: it does no harm, and a refusal could leave a lane asking for it for ever.
- The simulation and the ledger's tests write checkpoints through `memdisk.Table`, which panics unless the keys rise.
- `verify` runs the restore's own code (`store.Rehearse`) in a scratch directory.

**Tests.** `TestTwoAttemptsWithOneHashAreSavedAndFound` uses the real disk, and failed with the error above before the fix.
`TestVerifyPassesOnlyIfARestoreWould` gives both commands a base that decrypts well and holds no state. It was written after the fix.
`TestReplicasAgreeWhereverTheyRestart` draws fees from three values, so attempts repeat. The tester's own case, on processes,
passed with this fix alone: the store that was away started twice, and the restore worked with and without `--partial`.

**Cost.** `verify` now takes as long as a restore, and needs room for one store's state. That state lies unencrypted
in a directory of mode 0700 until the command ends, and stays there if the command is killed.

**The fix in the lane.** `slot.reissue` now lowers the cap until no earlier attempt has had it, and signs nothing if none is left. The same bytes would have got past no node anyway.
`TestANoopIsNotSignedAgainAtFeesThatItHasHad` failed first. So did `TestACallThatOffersNothingIsNotSignedAgain`, which shows the route that the tester had only read: a `max_fee` that leaves a cap of zero.
This part was not run on real processes.

## A fault in the fix

An independent tester, a model, gave `verify` too little scratch room. It exited with no word, and left the decrypted state behind: a fatal error of the disk was logged to nowhere, and ended the process past the clean-up.
It now prints the cause and removes the rehearsal first. That has no test of its own, and the tester's case was run again.
