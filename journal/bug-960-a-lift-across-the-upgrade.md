# Bugs 960 and 961: a lift misjudged the time before the upgrade

**Found by** an independent tester, a model, in [the new lift](a-lift-rests-on-no-check.md). **Fixed** before any release had it.

Version 8 left no mark of having been due. So under a suspension from that time, an order also counts if its story went on while the chain had one. Both ends of that span were wrong.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| 960 | Ten stops fired under one suspension and were revised. Another replaced it before the upgrade. `--cancel` then spared all ten, and they traded. | The span began with the oldest suspension that still stood. | If the first has gone, so has its time. The span then begins with the end of the last leader's term before it. |
| 961 | Ten stops met a wick after the upgrade, while nothing covered them. A later `--cancel` took them, since an unrelated suspension had stood through the upgrade. | The span had no end. | It ends at the raise. |

**Cost.** After such a replacement the span can begin too early, and a lift then also takes a stop that fired in that term before the first suspension. That errs towards a cancellation, which is counted beforehand.
Lifting each suspension before the upgrade avoids it.

**Tests.** `TestALiftKnowsWhatWasDueUnderASuspensionThatVersion8Replaced`, `TestAStopThatFiredWhileNothingCoveredItIsSpared`.
