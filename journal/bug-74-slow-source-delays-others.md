# Bug 74: a slow source delayed the orders of other sources

**Found** by an independent tester, a model.

**How it showed.** Beside a source that took 220 ms, 320 of 320 orders on a prompt source waited as long.

**Cause.** All of a lane's orders that fetch went as one batch, which waited for all of its feeds.

**Fix.** There is one such batch for each set of sources. That costs a check for each.

**Test.** `TestOrdersOfDifferentSourcesWaitApart` fails without the fix. On real processes none of the 320 waited over 200 ms, as in the control.
