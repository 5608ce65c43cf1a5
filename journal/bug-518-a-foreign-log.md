# Bug 518: a log at the head of a carrier's receipt is given to its first member

**Open.** An independent tester, a model, found it at 713c57ee.

**How it shows.** A tester put a log there, and the first member showed it as its own. No real chain is known to write one, apart from [the notes that are left out](bug-243-member-logs.md).

**Cause.** The guard writes nothing before its first call, so that receipt is the same as one in which the member made the log.

**Planned.** [A second guard](version-8.md#planned) writes an opening record. The test must then take its receipt from that guard.

**Test.** `TestOpenBug518ALogFromBeforeTheGuardRanIsNoMembers` is expected to fail.
