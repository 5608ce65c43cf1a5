# Bug 771: a quota that is lifted in a backlog is outgrown slowly

**Open.** An independent tester, a model, [timed stops](learnt-quotas.md#a-bursts-first-two-seconds) that waited 28 to 37 s for a limit that had gone.

**Cause.** Only a probe tells such a limit from a true one. A learnt limit takes 8 s to reach what was found, and 12 s more to double. A check needs two endpoints, and they are [probed in turn](bug-438-signing-stops-behind-a-quota.md).

| Option, none of them built | Verdict |
|---|---|
| Probe twice as often | Each probe of a true quota has thousands of units refused, sends among them. Every cascade would pay for a rare case. |
| Probe all at once | That is bug 438. |
| Once one endpoint has doubled, let the others go together | It would save 12 s where all were lifted, and bring back 438 where only one was. |

**Test.** `TestOpenBug771QuotasThatAreLiftedInABacklogAreSoonOutgrown` is expected to fail.

## Is there no fix?

A reviewer had argued that there is none. A second reader, a model, tried to break that. **It does not hold.** It shows that a probe is needed, and not that 35 s are. Of those, 20 pass while a limit climbs with nothing refused, and the rest while endpoints take turns. Those rates are choices, which trade this delay against refused calls.
