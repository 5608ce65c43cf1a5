# Bug 771: a quota that is lifted in a backlog is outgrown slowly

**Open.** An independent tester, a model, [timed stops](learnt-quotas.md#a-bursts-first-two-seconds) that waited 28 to 37 s for a limit that had gone.

**Cause.** Only a probe tells such a limit from a true one. A learnt limit takes 8 s to reach what was found, and 12 s more to double. A check needs two endpoints, and they are [probed in turn](bug-438-signing-stops-behind-a-quota.md).

| Option, as first judged | Verdict |
|---|---|
| Probe twice as often | Each probe of a true quota has thousands of units refused, sends among them. Every cascade would pay for a rare case. |
| Probe all at once | That is bug 438. |
| Once one endpoint has doubled, let the others go together | It would save 12 s where all were lifted, and bring back 438 where only one was. |

**Test.** `TestOpenBug771QuotasThatAreLiftedInABacklogAreSoonOutgrown` is expected to fail.

## Is there no fix?

A reviewer had argued that there is none. A second reader, a model, tried to break that. **It does not hold.** It shows that a probe is needed, and not that 35 s are. Of those, 20 pass while a limit climbs with nothing refused, and the rest while endpoints take turns. Those rates are choices, which trade this delay against refused calls.

## Built, and not kept

In the package's model, three quotas of 10,000 units a second were raised tenfold at eleven moments of a backlog. The wait is until two endpoints pass 20,000. The refusals are behind quotas that stay, over ten minutes.

| Rule | Wait, s | Units refused a second | Older tests that fail |
|---|---|---|---|
| As it is | 16 to 25 | 110 | |
| Grow twice as fast | 5 to 13 | 495 | Three, among them that of bug 438's turns |
| Grow four times as fast, once about a fifth over what was found | 7 to 14 | 377 | That of few refusals |
| Once one has doubled, let the others go together | 16 to 24 | 110 | |
| Grow six times as fast, once the provider has taken a quarter of a second's units too many | 6 to 14 | 658 | That of using most of a quota |
| The same, after a whole second's units (76a813b4) | 11 to 19 | 110 | |

Only the last gains without that cost, since the model's provider saves up just one second's units. But it does not pass the bug's test, and it overshoots where a provider saves up more.
With 2 s saved, refusals rose by 2 to 32% over three sizes of quota. With 5 s, they went from 38 to 88, 295 to 267, and 791 to 924. Each figure is of one run.

So every rule that was tried and is quicker has more refused behind some true quota, which is the usual case. None was run in the simulation or on real processes.
