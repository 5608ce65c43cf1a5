# Bug 874: dust could fill every watch's room

An independent tester, a model, found it.

**What happened.** It was found by reading. Subjects that are invalid, unresolved or traded are never forgotten, so one watch could fill the shard's 500,000, and have every other's new subjects dropped.

**Why.** A full table refused whatever came last.

**The mend.** From version 9 a new subject takes the place of one that has no run: of a larger watch, or one that cannot run if the new one is armed. Forgetting them by age was rejected, since a mended resolver would never be asked about them.

**What it cost.** The one that gives way counts as `dropped`, so its watch warns until a change has its logs read again.

**Tests.** `TestDustInAFullShardGivesWayToOtherSubjects`.
