# Bug 930: a target that refuses even an empty object is not pruned

**Found by** a developer, a model, as what remained of [bug 949](bug-949-a-target-with-no-room-at-all.md). **Fixed.**

**How it showed.** A disk had no inodes left, or a quota refused every write. Objects that had passed `keep` since the last write were not deleted, so the backup did not catch up.

**Cause.** The backup learnt the target's time only by writing an object to it.

**Fix.** A target now tells its time without one. A bucket's is the `Date` of its last successful reply. A directory is touched with no time given, so that the file system supplies it, and that takes no inode.
While the target refuses a log or a label, age counts back from that time. The empty object `clock` is gone.

A `Date` may be a gateway's, and a deletion cannot be undone. So the earlier of the target's time and the host's counts, and both must be wrong for anything to go early. For a local disk they are one clock, as they were.

**Cost.** A target that takes deletions and refuses writes for any other reason is pruned too, down to `keep` and the two newest bases. A bucket that sends no `Date` is not pruned while it is full.

**Tests.** `TestATargetThatRefusesEvenAnEmptyObjectIsPruned` was the open test. `TestAFullTargetLosesNothingUnlessBothClocksSayThatItIsOld` has a wrong clock on either side. It was not tried on a file server, or on a real bucket with a quota.

On real processes, with a file system that had no inode left, a restore had 20 of 20 late orders, and none before the fix. That target later filled again and warned, since it had fewer inodes than `keep` needs. Bug 949's case still passes.
