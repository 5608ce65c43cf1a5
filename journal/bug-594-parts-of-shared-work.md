# Bug 594: several hidden reverts leave a member more work than its limit covers

**Closed.** It is what remains of [bug 592](bug-592-work-left-by-a-success.md), and came with [the second guard](second-guard.md). Its author saw it by reading, and a test then showed it. Version 7 and the first guard do not have it.

**What happens.** Four members each accrue one market, for 400,000 gas. A fifth needs all four, and finds them done in its check. On chain the venue hides a revert of each of the four, which undoes their work. The fifth then needs 1,600,000, runs dry, and is confirmed with no trade, since the venue hides that too.

**Cause.** The guard sees a success that used its usual gas, so it raises nothing. A limit covers the whole use of only the heaviest member ahead.
It takes a venue that reports success without trading, so the four are themselves confirmed with no trade, under either guard. The fifth is the one that a run alone would have saved.

**Fix.** Each member without a limit runs alone again, in a frame of the carrier's one call. Its limit is raised by what it then uses more.
