# Bug 93: the backup could not be restored, under healthy

**Found by** an independent tester, a model.

**How it showed.** A bucket refused new bases, and its one old base was then deleted. Or a base was cut short while the backup was stopped. No warning came in either case. A base that one store could not give was asked of that store for ever.

**Cause.** While a base was due, the upkeep did nothing else. A backup that starts takes the sizes in the listing for those that were written.

**Fix.** The target is checked after every base that fails. Each failed read goes to the next store. And each start writes a new base, so that a restore needs nothing from before it.

Putting each object's size in its name would have spared that base. But it changes the format of the target, and would not cover what version 4 wrote.

**Tests.** `TestTheTargetIsCheckedWhileABaseCannotBeWritten`, `TestAnObjectThatWasCutWhileTheWriterWasStoppedIsNotReliedOn` and `TestABaseThatOneStoreCannotGiveIsAskedOfAnother`. All failed first.
An older test counted one base across a restart, and now counts two.

**On real processes.** Both of the tester's cases pass, and the first one's control.

**Cost.** A full copy at each start of the backup. Until it is written, damage from the time between is not known.

## A store that hangs

Another independent tester, a model, had one follower's disk hang as it made a base. The read had no deadline and the link's pings kept it alive, so the upkeep stopped for good, and a target that lost its bases stayed `healthy`.

A store that sends nothing of a base for 20 s is now given up, the target is checked, and the next store is asked. The time doubles whenever all have failed, so a very large state is still read in the end.
`TestABaseThatHangsInOneStoreIsAskedOfAnother` failed first. The tester's case and its control pass. The base at each start also caused [bug 109](bug-109-base-in-the-wrong-series.md).
