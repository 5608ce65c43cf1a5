# Bug 109: a base of another history spoilt a series

**Found by** an independent tester, a model. The fix of [bug 93](bug-93-unwatched-backup.md) caused it.

**How it showed.** Every disk was rolled back from 250 confirmed orders to 50 while the backup was down. It was started again, and listing the bucket took 1.5 s. The old series then restored 50 keys, with no damage reported.
And a plain change of key left two histories, so that `restore` refused for three days.

**Cause.** Each start writes a base into the series that it finds. That ran beside the log's goroutine, which had yet to see that the series does not go on. The upkeep only compared indexes, and stores that have gone back soon pass the old one again.

**Fix.** After a base is read, and before it is written, the stores must show the series' last entry. That also covers a rollback while the backup runs, which waiting for the log's first step would not. A series for other keys gets no base at all.

**Tests.** `TestNoBaseOfAnotherHistoryEntersASeries` and `TestAChangeOfKeyPutsNoBaseIntoTheOldSeries` failed first.

**On real processes.** The old series restored 250 of 250 keys, and the backup with a new key restored unasked. Both controls passed.

**Cost.** One more request for each base.

## A rollback to just before a base

That fix was not enough, as reading showed. A base is ahead of the series' last entry, and only that entry was compared. If the stores went back to between the two, the log went on with the new history, and a restore applied it to the old base.

**Fix.** One rule replaces that comparison: a base enters a series only once the series' log has reached it, with the same entry. The store sends that entry's sum with the base, and the writer keeps the sums of what it logs meanwhile (`trail.go`).
A store of version 4 sends none, so its entry is asked for right after the base. A series that is found with a base past its log, as version 4 could leave one, is not continued, and a new one replaces it.

| Option | Verdict |
|---|---|
| Wait for the log, then ask the stores for its last entry again | The stores may have gone back and passed the base by then. |
| Ask the stores for the base's entry once the log is there | After a long read, they may have compacted it, every time. |
| Put the sum in the base's name | The last release would take that for a foreign object. |
| Compare with what was logged | Chosen. The others were not built. |

**Tests.** `TestARollbackToJustBeforeABaseMixesNoHistories` failed first in its three cases. `TestABaseIsWrittenOnceTheLogHasReachedIt` came with the fix.

**On real processes.** A bucket refused log objects and took bases, while the backup restarted and every disk went back. Before the fix, a restore had 10 orders that the stores had lost, and lacked the 10 that came after. Now it equals the stores. The control passed.

**Cost.** A base is written about a second later, and so is a series' first. While the log cannot be written, no base is.

## Logs of another history

An independent tester, a model, had a bucket store each put but answer 504, and then rolled every disk back. A later restore lacked ten orders and five cancellations, while `verify` passed. The last release does the same.

**Cause.** The writer compared the stores only with the last log that it knew to be written. Each failed put was followed by a longer one, and those had landed. The series then went on with the new history, and a restore joined the logs by index alone.

**Fix.** A log whose put failed is written again, unchanged, until that succeeds, and nothing else meanwhile. So the stores are always compared with the series' true end.
A series can still be mixed by version 4, or by a second writer. Each log's name has its last entry's sum, so a restore checks every log that ends within one that it reads. If they differ it reports damage, and names both.

**Tests.** `TestAPutWhoseReplyWasLostMixesNoHistories` and `TestLogsOfTwoHistoriesInOneSeriesAreDamage` failed first.

**On real processes.** The tester's restore now equals the stores, as its control's does.

**Cost.** One more object after an outage of the target.

**What that broke.** Another independent tester, a model, had a bucket that refuses to replace an object. After one lost reply, the same log was refused for ever, and 8 of 593 orders were restored.
A log that a bucket refuses now counts as written if it is there with the right size. `TestALostReplyOfATargetThatReplacesNothingStopsNoBackup` came with that. The tester's case now restores all 624.
