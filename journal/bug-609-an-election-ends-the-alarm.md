# Bug 609: an election ends the alarm of a halted venue

**Fixed** before any release. An independent tester, a model, found it.

**How it showed.** 40 stops were blocked by a halted venue, and `stops_blocked` paged. After a restart of the leader it was gone for good.

**Cause.** Fewer than 100 stops page only if no order of their function has been signed since. A new leader cannot know that, and counted only those blocked in its own term. I had written that down as a limit.

**Fix.** If the last leader had raised the warning, the new one counts them all until it sees such an order signed. So does the first leader after every store has restarted, which may page for stale stops until then.
Counting them all after every election would page a quiet venue at each. Stops from before an election that came with no warning still count only towards the 100.

**Test.** `TestAnElectionNeitherEndsNorBeginsTheAlarm`.
