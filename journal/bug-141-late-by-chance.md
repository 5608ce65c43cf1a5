# Bug 141: endpoints with a tail of latency fill the quarantine of slow orders

**Found by** an independent tester, a model. **Fixed in version 6,** with [the budget](one-budget.md#failing-orders). The rest of this page is as of version 5.

**How it shows.** Two honest endpoints answer in 50 ms, but take 650 ms over a random share of requests. 120 sound orders with a precondition come in 30 s.

| Slow requests | Median and longest wait | Unsigned 3 s after the load | The last release's waits |
|---|---|---|---|
| None | 0.08 s, 0.4 s | 0 | Not run |
| One in ten | 0.15 s, 6 s | 0 | 0.08 s, 0.6 s |
| One in four | 9 s, 34 s | 58 | 0.09 s, 0.9 s |

The longest waits in the third row are as long as the run. Plain orders and fired stops wait likewise, and some runs had no warning at all.

**Cause,** by reading. A check needs both endpoints, and a slow request is not repeated on the same one, so many checks outlast `max_check_age` by chance.
At a low rate a batch holds one order, and two unlucky tries put it in quarantine (`ranOutOfTime` in `schedule/pacing.go`). That lets out one a second, and two more for each success, which cannot keep up once over half of the tries fail.

## What is left

**Not tried:** there was no time to test a fix from outside. The likely fix is to repeat a slow request on the same endpoint, or to quarantine an order only while others' checks are prompt.
The first costs more calls when endpoints are already slow. The second lets orders that really are slow take more of the lanes' time. Raising `max_check_age` above the tail should avoid the bug, but nobody ran that.

`TestOpenBug141ChecksThatAreLateByChanceDoNotPileUp` shows the pile in the scheduler alone, with three tries in five late.
