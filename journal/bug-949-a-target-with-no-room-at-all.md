# Bug 949: a target with no room for one log was never pruned

**Found by** an independent tester, a model. **Fixed.** The fix of [bug 930](bug-930-a-target-that-refuses-an-empty-object.md) has since replaced the empty object that is described here.

**How it showed.** The backup was away for longer than `keep`, and its target filled to the last byte. Once back it deleted nothing, though a base and 10 MiB of logs were past `keep`. `backup_late` warned, and a restore lacked all since the outage.

**Cause.** Age counts back from the target's newest object, so that a backup whose stores are lost deletes nothing, and no clock but the target's matters. With no room for a log, that object never changed. The fix of [bug 942](bug-942-a-full-target-is-never-pruned.md) therefore pruned by a time that stood still.

**Fix.** While the target refuses a log or a label, each listing is preceded by an empty object, `clock`, which counts as the newest. So just that is deleted which would have been had the log fitted. It is pruned like any other.

**Not chosen.** By the host's clock, one wrong date would delete all but two bases. Counting only the time for which the process has been refused is safe, but leaves out the outage, and so could wait for all of `keep`.

**Cost.** One more write for each listing during such a failure. An older build calls `clock` a foreign object, and leaves it alone.

**Test.** `TestATargetWithNoRoomAtAllIsPrunedByItsOwnClock`, which also checks that nothing goes early. It was not tried on a bucket with a quota.
