# Bug 711: the archive could lose shrunk orders unnoticed

**Found by** an independent tester, a model. **Fixed.**

**How it showed.** An older copy of the archive was put back, or a day that had half shrunk was deleted. Thirty shrunk orders were then in no file. Passes went on, and nothing warned.

**Cause.** A pass compared only the rows that a store still has whole, and believed the archive's own index about the rest.

**Fix.** The ledger counts the shrunk orders of each day, and the index how many of a file's lines are theirs. `archive_failing` names a day that is short, until it is put back or marked as gone. Other days go on meanwhile.
Until [bug 904](bug-904-verify-passes-a-short-day.md), only `status` showed this.

The tester also found that `order_retention = "6m"` meant six minutes, while `"6mo"` was refused. Under a day is now refused too, except on loopback.

**Test.** `TestAnArchiveThatLacksShrunkOrdersSaysSoUntilItIsMendedOrWaived`.
