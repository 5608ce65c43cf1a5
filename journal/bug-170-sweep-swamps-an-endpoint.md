# Bug 170: the sweep swamps a slow endpoint

**Open.** An independent tester, a model, rested 10,000 triggers on two endpoints, of which one ran 5M gas of calls a second. Between 2 and 11 of 15 stops did not fire in 30 s, in three runs that each followed a short quota.
They fired once the endpoint was quick again. At 10M gas the slowest took 21 s. With a third endpoint, all fired within 5.2 s.

**Cause, from the code.** The budget counts calls and not gas. The sweep keeps eight reads out, and starts the next when one runs out of time, while the endpoint still works on the last.
Swept calls then go to the other endpoint. But near calls, and any that would fire, need two, and wait behind that work. `status` warns with `triggers_unreadable`, and shows the reading's age.

| Option | Verdict |
|---|---|
| Halve the sweep's window at each timeout | Views that hang would slow the whole book, and one read a second can already be too much. Not built. |
| Pause the sweep while most near calls go unanswered | Near views that hang would stop it for good. Not built. |
| An endpoint whose turn ran out of time rests from its turns, if another answered the same read | The likeliest mend. There was no time to build it. |

The test is `TestOpenBug170TheSweepLeavesASlowEndpointTimeForTheNearTriggers`.
