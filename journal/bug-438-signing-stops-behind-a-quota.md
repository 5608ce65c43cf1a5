# Bug 438: signing stops for 3 s in a cascade behind a learnt quota

**Found** in the simulation, while fixing [bug 167](bug-167-quota-not-configured.md). **Open.** The cause is not traced, and no fix was tried.

`TestTheTimeToDrainCountsAQuotaAndAWarningNamesIt` took the place of that bug's search over seeds. It sends 3,000 orders behind three providers of 300 calls a second. It fails on seeds 32, 57, 79, 91 and 126 of the first 200, since the time to drain is unknown in the 20th second.

On those seeds, nothing is signed for 2.9 to 3.6 s, from about 17 s on. Seed 1 passes, but has a stop of 2 s from 19.5 s on. So other seeds may have long stops at moments that the test does not look at.

`TestOpenBug438SigningGoesOnBehindALearntQuota` plays the five seeds until one has a stop of 2.5 s. A change to the code can draw other runs, so search more seeds before you take a pass for a fix.
