# Bug 334: a skipped stop kept passing its tag's urgent order

**Found** by an independent tester, a model. A low, guarded, exclusive stop was skipped each time that its price flickered. An urgent order of its tag waited for each skip's finality, 57 s in all.

**Cause.** The fix of bug 252 let any order with an open try pass those that wait for finality. A mined skip is open too, so each try earned the next.

**Fix.** Only a try that the other may need counts: one that is not mined, or any while the other has an open try itself.
I first also let the stop go again while a skip from before the urgent order was open. That keeps the stop armed, but doubles the urgent order's wait, against the promise of priority.

**Test.** `TestAStopThatIsSkippedAgainAndAgainDoesNotStarveAnUrgentOrder` fails without the fix.

**Why no judge saw it.** At each moment the urgent order had a true cause to wait. [The judge of waits](every-wait-ends.md) does not see that either, so the scenario is the only guard.

**Cost.** A skipped stop waits behind an order of a higher priority until the skip is final, as any other stop would.
