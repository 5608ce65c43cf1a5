# Bug 109: a base of another history spoilt a series

**Found by** an independent tester, a model. The fix of [bug 93](bug-93-unwatched-backup.md) caused it.

**How it showed.** Every disk was rolled back from 250 confirmed orders to 50 while the backup was down. It was started again, and listing the bucket took 1.5 s. The old series then restored 50 keys, with no damage reported.
And a plain change of key left two histories, so that `restore` refused for three days.

**Cause.** Each start writes a base into the series that it finds. That ran beside the log's goroutine, which had yet to see that the series does not go on. The upkeep only compared indexes, and stores that have gone back soon pass the old one again.

**Fix.** After a base is read, and before it is written, the stores must show the series' last entry. That also covers a rollback while the backup runs, which waiting for the log's first step would not. A series for other keys gets no base at all.

**Tests.** `TestNoBaseOfAnotherHistoryEntersASeries` and `TestAChangeOfKeyPutsNoBaseIntoTheOldSeries` failed first.

**On real processes.** The old series restored 250 of 250 keys, and the backup with a new key restored unasked. Both controls passed.

**Cost.** One more request for each base.

**Still open.** A base can be ahead of the series' last entry, and only that entry is compared. If the stores go back to between the two, the log goes on with the new history, and a restore applies it to the old base with no damage reported.
This was found by reading. `TestOpenBug109ARollbackToJustBeforeABaseMixesNoHistories` shows it against scripted stores. It was not run on real processes, and no fix was tried.
