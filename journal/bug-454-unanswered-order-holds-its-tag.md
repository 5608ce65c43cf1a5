# Bug 454: an exclusive order whose check is never answered holds up its tag

**Fixed, unless the next order cannot pass a check either. Found by** a model that read the manual, which admitted it.

**How it shows.** No endpoint answers one order's check, and all would answer the next one's. In the scheduler's test, the next was unsigned after five minutes. It was not run on real processes.

**Cause.** An order keeps its place through an outage, and its own silence looks the same. [Bug 148](bug-148-outage-reorders-a-tag.md) chose that, since outages had reordered tags.

**Tried and undone.** Every silent order stepped aside after a minute, as a stop does. This bug's test then passed. But in the scheduler's rig, four orders of a tag came seven blocks apart in an outage of over 90 s.
They were reordered in 20 of 20 runs, and in none without the change. That can fail a sound order, which is worse than this wait.

**Fix,** in `schedule/patience.go`. After 10 s of silence the next order of the tag is cross-checked, as [a holder](bug-355-holder-that-could-not-go.md) is, and nothing is signed. Once it has been passing for three minutes, the silent order steps aside at its next check without a verdict.
A cross-check shows nothing of the signers. So if any order of the tag then gets no verdict before one is signed, the first has its place back, and the three minutes begin again.

| Option | Verdict |
|---|---|
| Step aside after one pass | Not built. An outage that lifts for one call would reorder the tag. `TestNoPatternOfOutagesReordersATag` singles out one order for 144 s. |
| Cross-check the silent order too, to rule out the signers | Not built. Its call may hang, and would hold up the lane's other cross-checks. One that is only too slow would pass, and hold its tag for ever. |
| Let any order behind count | Not built. The next one may be false only for lack of the first, and would fail for good in an outage of the signers. |

At first the three minutes ran from the first pass to the last. An independent tester, a model, put an outage between two passes, and reordered sound tags in 4 runs of 8. A gap now counts for two periods at most, as `TestAnOutageDoesNotCountAsTimeInWhichTheNextOrderPassed` shows.

**Cost.** The hold is about 200 s, or longer if over 32 tags are held at once, and starts again with a new leader. The cross-checks share the 16 of each period. An outage that spares them can reorder a tag, if it lasts over three minutes and ends between the first order's last check and the next one's.

**What is left.** If the next order is silent too, or false, the tag is held as before. Those are just the answers of an outage, or of an order that needs the first one's effect.

**Tests.** `TestAnOrderWhoseCheckIsNeverAnsweredIsPassed` was the expected failure. `TestALongOutageThatSparesCrossChecksReordersNoTag` shows the place given back. `TestOpenBug454TwoOrdersWhoseChecksAreNeverAnsweredArePassed` is expected to fail. Only the outage was run on real processes, and reordered no tag in seven runs. [The judge of waits](every-wait-ends.md) draws no such order.
