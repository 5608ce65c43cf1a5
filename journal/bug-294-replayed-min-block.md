# Bug 294: a replayed revision kept the old one's `min_block`

**Found by** an independent tester, a model.

**How it showed.** A restore lost a revision that removed `min_block`. After its replay the order showed none, and yet waited for that block.

**Cause.** `saveHeld` took the greater of the two, where a live revision takes its own.

**Fix,** from version 7. It takes the revision's.

**Test.** `TestARevisionThatComesInARecoveryIsArmedWhenItEnds`.

**Rerun.** On real processes the order confirms at revision 1.

**Why no judge saw it.** No run lost a revision that lowered a distant `min_block`.

**Cost.** None.
