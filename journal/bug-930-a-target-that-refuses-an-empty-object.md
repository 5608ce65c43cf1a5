# Bug 930: a target that refuses even an empty object is not pruned

**Found by** a developer, a model, as what remains of [bug 949](bug-949-a-target-with-no-room-at-all.md). **Open.**

**How it shows.** A disk has no inodes left, or a quota refuses every write. Objects that have passed `keep` since the last write are not deleted, so the backup does not catch up. `backup_late` warns with the cause. Making room for one log, or lowering `keep`, ends it.

**Cause.** The backup learns the target's time only by writing to it.

**Why it is open.** The host's clock may be wrong, and a deletion cannot be undone. A bucket's `Date` header would do, but a directory has nothing like it. That was not built.

**Test.** `TestOpenBug930ATargetThatRefusesEvenAnEmptyObjectIsPruned`.
