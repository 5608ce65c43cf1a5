# Bug 212: an urgent order was passed after an outage

**Found** by seed 7231 of `TestSeeds -endpoints`. An urgent order and a normal one fell due while the endpoints were failing. The normal one was signed 17 s later, and the urgent one was still queued.

**Cause.** An order whose checks give no verdict rests between them, and then takes turns with the failing orders of every priority. Nothing told it that the outage was over.
That seed now draws another run, so it cannot confirm this. A test of the scheduler shows the same symptom from this cause.

**Fix.** A signature shows that checks get answers. So each order that is signed calls back one silent order of a higher priority, and each of those that gets through calls back two more (`schedule/recall.go`).

| Other option | Why it was not built |
|---|---|
| Strict priority among silent orders | Urgent orders that never get a verdict would starve the rest. |
| Count a silence only once another order has had a verdict | In a burst of such orders, no other would ever be checked. |
| Call all of them back at the first signature | 3,000 that never get a verdict would then take over a minute of a small quota, each time. |

**Test.** `TestUrgentOrdersGoFirstAfterAnOutage` fails without the fix. On real processes, an independent tester's runs were inconclusive: 49 and 71 of 500 normal orders passed an urgent one, by up to 1.5 s, and before the fix 93 did, by 2.1 s. That tester was a model.

**Why the judges rarely saw it.** The rule on priorities begins 10 s after the last fault.

**Cost.** The first checks after an outage can still be of normal orders, since they are what shows that it is over. An order that never gets a verdict has up to eight more checks, at most one for each order that passes it.
