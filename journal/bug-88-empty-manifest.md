# Bug 88: an idle store gave out a state with an empty manifest

**Found by** an independent tester, a model.

**How it showed.** A restored store was restarted once before the others joined. Every snapshot that it sent had a `MANIFEST` of no bytes, so each receiver panicked, and the shard never came back.
The backup took the same state as its new base, and a second restore failed on it. After an ordinary outage, an emptied store met such a snapshot in 7 of 32 starts.

**Cause.** Pebble copies as much of its manifest as the process has written, and opens it for writing only at the first change. Kestrel avoids the flush at a start that would be one. A store that had applied nothing since made none.
Only the tables of a copy were checked, and the receiver replaced its state before it had opened the new one.

**Fix.** A copy begins with a flush of one tombstone. The sender then opens the copy, and stops if it cannot. The receiver opens it before it replaces anything, since a store of version 4 can still send one.
A restore takes a base that does not open for damage, and tries the one before. A failed load no longer leaves a nil disk, whose panic hid the error.

**Tests.** `TestAStoreThatHasAppliedNothingSinceItsStartGivesASoundSnapshot`, `TestASnapshotThatDoesNotOpenReplacesNothing` and `TestABaseThatDoesNotOpenIsDamaged`. All failed first.

**On real processes.** Both of the tester's cases pass, and the first one's control.

**Cost.** One small table, and one opening of the state at each end, for each snapshot or base.
