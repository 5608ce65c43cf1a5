# Bug 438: signing stops for 3 s in a cascade behind a learnt quota

**Found** in the simulation, while fixing [bug 167](bug-167-quota-not-configured.md). **Fixed** in version 8.

`TestTheTimeToDrainCountsAQuotaAndAWarningNamesIt` took the place of that bug's search over seeds. It sends 3,000 orders behind three providers of 300 calls a second. It fails on seeds 32, 57, 79, 91 and 126 of the first 200, since the time to drain is unknown in the 20th second.

On those seeds, nothing is signed for 2.9 to 3.6 s, from about 17 s on. Seed 1 passes, but has a stop of 2 s from 19.5 s on. So other seeds may have long stops at moments that the test does not look at.

`TestSigningGoesOnBehindALearntQuota` plays the five seeds until one has a stop of 2.5 s. A change to the code can draw other runs, so search more seeds before you take a pass for a fix.

## Seed 32, traced

A learnt budget grows, to probe for a higher limit. All three endpoints had learnt theirs at once, so all three pass their real limits together, at about 10,000 units a second.

1. They refuse calls, sends among them. Each budget is cut to about 5,500 units.
2. The refused sends need new checks. A lane takes no new order while a signed call waits for quota, so the lanes show as `stuck`, and signing stops.
3. The lanes send what they had signed, and signing goes on 3 s later.

So the stop is the rule that signed calls come first. But in its second half only about half of each budget is used, and why is not traced. To use the rest, or to probe the endpoints in turn, would be work on speed.

## The fix

[Endpoints are probed in turn](learnt-quotas.md), so the others still make a quorum while one refuses calls. The test then passed on 60 seeds of 60. Over 16 seeds, the longest stop fell from 2.8 s to 0.4 s.
