# Bug 416: the first orders after an outage can pass urgent ones

**Open. Found by** a developer, a model, who [held the manual against the tests](promises-settled.md). It is what the fix of [bug 212](bug-212-passed-after-an-outage.md) left, which was recorded only as a cost.

**How it shows.** In the scheduler's test, 4 normal orders are signed before the last of 50 urgent ones. On real processes, that bug's tester saw urgent orders passed by up to 1.5 s.

**Cause.** An order whose checks give no verdict rests. Only another order's signature shows that the outage is over, and calls it back.

**What a fix needs.** A check that passes must be able to call the urgent orders back before it is signed. That changes what a lane and the leader tell each other, and has not been tried. Strict priority is no fix, since urgent orders that never get a verdict would starve the rest.

**Test.** `TestOpenBug416NoOrderPassesAnUrgentOneAfterAnOutage` is expected to fail.

**Why no judge saw it.** Bug 212's test allows two small batches to pass, and the simulation's rule on priorities begins 10 s after the last fault.
