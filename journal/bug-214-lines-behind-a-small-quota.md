# Bug 214: behind a small quota, lines of stuck calls pass 60 s

**Open.** Found by an independent tester, a model. The test is `TestOpenBug214LinesAreClearedInTimeBehindASmallQuota`.

| Where | Lanes | Calls a second, not configured | Result |
|---|---|---|---|
| Real processes, 12 s blocks | 16 | 40 | 130 s |
| The same | 7 | 50 | 142 s, and 70 s after [bug 209's fix](bug-209-a-line-starts-again.md) |
| The same, before that fix | 7 | 25 | 154 s |
| The simulation, 96 calls | | 25 on each of three providers | 42 were cleared within 60 s. At 400, all were. |

Each row is one run. The quota is no excuse: in the simulation it allows 4,500 calls a minute, and the no-ops need about a hundred sends.

The cause is not traced. The guess is that the calls' rechecks and bumps wait for the quota, and that [the clock](one-clock.md) stands still meanwhile, as it does in an outage.
