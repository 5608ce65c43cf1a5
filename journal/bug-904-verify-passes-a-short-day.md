# Bug 904: `backup verify` passed an archive that lacked half of a day

**Found by** an independent tester, a model. **Fixed.**

**How it showed.** An older copy of a day's file was put back, so 50 of 100 shrunk orders had no line. `verify` exited 0.

**Cause.** It only counted the lines that were there.

**Fix.** It reads the archive while the state that it has rebuilt is still open. That state counts the shrunk orders of each day, and says of each line whether its order has shrunk. A day that falls short is damage, unless it is marked as gone.
The state is older than the reading, so a running backup causes no false alarm. A line counts for the day of its order's end wherever it stands, since another history may have moved it.

**Not built.** Comparing with `index.json`, which may have been put back too. Comparing the number of lines, among which whole orders would hide missing ones.

**Cost.** One lookup for each line once any order has shrunk, and one reading of the archive for each history. Neither was timed.

**Test.** `TestAnArchiveThatLacksShrunkOrdersSaysSoUntilItIsMendedOrWaived`.
