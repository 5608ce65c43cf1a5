# Bug 833: a backup that had fallen behind stopped beside one cut-off store

**Found by** an independent tester, a model. **Fixed.** Version 7 has it too.

**How it showed.** One store of five was cut off from the others, and the backup was stopped until they had dropped their logs. It then wrote nothing, and logged no trouble. A restore lacked all 20 orders of 45 s before.

**Cause.** The backup took the first answer that was no error. Four stores said "compacted". The fifth said "nothing new", which was true of itself.

**Fix.** While any store is known to be ahead, no other's "nothing new" ends the search. A store's failure counts only if it has what is due.

The same mistake was in three more places:

| Place | What followed | Now |
|---|---|---|
| A store that answers polls and cannot read its log | Its error outranked the others' "compacted" for ever, so no series began. | It gets one more try. |
| Finding the series at a start | A stale store's empty answer made the series look like another history's. | The first store that has the entry decides. |
| The archive, after a failed pass | The next store in turn could be a stale one, whose pass succeeded and rested for hours. | Only stores that are level take turns. |

**Cost.** A series may begin although a store that failed twice still had the log. That costs one base, of new parts only.

**Tests.** `TestTheBackupGoesOnWhileAnyStoreHasMore` and `TestTheBackupGoesOnAmongSeveralTroubles` run the whole backup in simulated time, with five stores and the real client of a bucket. Troubles last for good. They ask only that a restore gives a true and recent state, from one new base, and that old objects go. `-trouble-seeds` draws more mixes.
They run on one thread, since the race detector of Go 1.26 crashed when two threads ran a bubble's timers at once.
