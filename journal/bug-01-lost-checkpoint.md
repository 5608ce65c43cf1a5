# Bug 1: a failed checkpoint made a store forget keys

**Found by** an independent tester, a model.

**How it showed.** A follower's disk was full for a second, just as the backup asked it for a base. The store went on, under `healthy`. Once it led, 100 of 100
confirmed orders read as 404, were accepted again and were mined again. A snapshot did the same to a leader. A damaged `MANIFEST` was met every second and only logged.

**Cause.** Taking a checkpoint makes the ledger forget what was unsaved. The saver treated a failed write as fatal, but a snapshot and a backup called the same code and only
reported its error. The next checkpoint moved the applied index past the lost one. An order's key is indexed only with its first version, so it was never written.

**Fix.** Every use of the state's disk by the saver, a snapshot, a backup or a range read goes through `useDisk`. Its first error is kept for good: no later checkpoint is taken,
no state is given out, and the saver ends the process. The log is cut only behind a durable checkpoint, so the next start has everything.

Following the other callers found two more swallowed errors, both at a start:

- Any error but absence from `stat` of a staged snapshot made the store delete its state, and then fail to put the snapshot in its place.
- An unreadable `diverged` file was taken for none.

A range read also gave out a value before asking whether reading it had failed. That one was mended by reading, and has no test.

| Option | Verdict |
|---|---|
| Keep the checkpoint and try again | It could ride out a full disk, but not a failed sync, after which nothing is known of the file. |
| Exit on the spot | Safe, but a leader would not hand over. |
| Keep the error, and stop as for any other | Chosen. Memory lets go of an order only once its checkpoint is saved, so answers during the hand-over are right. |

**Tests.** `TestAStoreStopsIfAWriteForASnapshotFails`, `TestAStoreStopsIfItsManifestIsDamaged` and `TestAStoreDoesNotGuessWhatItCannotRead`. All failed first, and the last lost its state.

**On real processes.** The tester's script waited for the victim to lead, which a stopped store never does, and its control did not get that store elected in 30 tries.
So it now starts a stopped store again, and pauses the other heirs for a moment. With those changes the release still mines 100 of 100 twice. This build mines none twice, in the backup's form,
the snapshot's and the control. With a damaged `MANIFEST` the leader stops, and the emptied store rejoins.

**Cost.** A store whose disk is full during a snapshot or a base now stops, as the manual always said. A store that the release has already damaged cannot be recognised. The changelog says which to empty.
