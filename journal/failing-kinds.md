# A burst that fails alike

**Problem.** Orders whose checks keep failing get a quarter of the checks, but each had to fail once first. Behind a quota that first round is long. An independent tester, a model, saw 3,000 urgent stops that revert hold
normal orders for 45 s, and 20 slices expired. The rest of [bug 29](bug-29-base-fee-of-conditions.md) was the same, with conditions that have no value.

| Option | Verdict |
|---|---|
| Give the newest orders a share of the checks | It would break the order of every sound backlog. Not built. |
| Give each priority a floor | Sound urgent stops would wait for normal orders, and a burst would still hold its own priority. Not built. |
| After 32 failures in a row, the rest of that kind count as failing | Chosen. It adds no line and no share. |

A kind is a priority with the functions of the call and the conditions. Only failures that are the order's own count, so an outage moves nothing, and each order counts once, however many addresses it is tried from.
The first that gets through gives all the others their places back. Otherwise a rival who takes the first tenth of a cascade would slow the other nine.

**Gain.** One run each on real processes, side by side: 3,000 urgent stops that revert, a quota of 500 calls a second, and one sound slice a second that expires in 20 s.

| | Before | After |
|---|---|---|
| Slices that expired, of 69 | 13 | 0 |
| The slowest of the others was sent after | 18 s | 0.46 s |
| Five normal stops that became sound were sent after | 23 s | 1.6 s |

**Cost.** No gas and no calls. A sound order in the midst of such a burst, and of its kind, waits up to four times as long while other orders want the checks. Nothing tells it from its neighbours before its own check.
The old open test had such an order, the same in all but its key. Its successor gives the burst a condition of its own.

## One line starved sound orders

An independent tester, a model, kept 2,000 urgent stops failing behind 200 calls a second, and gave sound orders an outage of 14 s. Two checks without a verdict put those among the failing, where the line went by priority.
27 of 47 were still unsigned 70 s later. Now each cause and priority has a file, and the files take turns. All 47 were signed within 16 s of their submission, the outage included.

A file of their own for orders that await a second check let them pass a burst's unchecked ones, so those two share one. A sound stop of the failing kind still waits for that burst's first checks, which took 50 s here.
