# Bug 416: the first orders after an outage can pass urgent ones

**Found by** a developer, a model, who [held the manual against the tests](promises-settled.md). It is what the fix of [bug 212](bug-212-passed-after-an-outage.md) left, which was recorded only as a cost. **Fixed** in version 8.

**How it showed.** In the scheduler's test, 4 normal orders were signed before the last of 50 urgent ones. On real processes, that bug's tester saw urgent orders passed by up to 1.5 s.

**Cause.** An order whose checks give no verdict rests. Only another order's signature showed that the outage was over, and called it back.

**Fix.** The first write calls them all back, and [loses the orders that would pass them](after-an-outage.md#urgent-orders-bug-416).

**Test.** `TestNoOrderPassesAnUrgentOneAfterAnOutage` replaces the two earlier ones. They counted checks that passed. It counts signatures, allows none, and tries ten lengths of outage on one lane and on three.

**Why no judge saw it.** Bug 212's test allowed two small batches to pass, and the simulation's rule on priorities begins 10 s after the last fault.
