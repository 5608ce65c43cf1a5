# Bug 947: a late deletion of a mark let a late write lose lines

**Found by** an independent tester, a model, in the fix of [bug 903](bug-903-a-write-that-lands-late.md). **Fixed.**

**How it showed.** One pass's deletion of a day's mark landed 15 s late, and the next pass's write 25 s late. With a retention of 1 s, 50 shrunk orders had no line.

**Cause.** All writes of a day shared one mark, so an old deletion could take a newer write's.

**Fix.** Each write has a mark under a name of its own. If its outcome is unknown, the day gets a mark that is never deleted, so a target that keeps failing collects no more.

**Not built.** Counting a spare as a mark. The deletion can land before there is one.

**Cost.** Each kill during a write leaves one small object.

**Test.** `TestALateDeletionTakesNoOtherWritesMark`.
