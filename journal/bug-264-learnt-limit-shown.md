# Bug 264: a full endpoint was shown as 1% used

**Found by** an independent tester, a model.

**How it showed.** Behind a learnt quota of 100 calls a second, the page gave a limit of 588,593, in units that it did not explain.

**Cause.** It showed the budget, which grows without bound to probe for a higher limit.

**Fix.** A learnt limit is shown as no more than the flow that was found, or the present one if that is higher. That holds for the API, the warning and the metric too. The page says what a unit is.

**Test.** `TestALearntLimitIsShownNoHigherThanWhatGotThrough`, which failed first. On real processes, full endpoints of 100 calls a second showed limits of about 3,100 units, 90 and 95% used. Later in that run, one showed none known.

**Why no judge saw it.** Tests judged what got through, and not what was shown.

**Cost.** None.

The page also said "3 min" to drain with 35 s left. That is [bug 167](bug-167-quota-not-configured.md).
