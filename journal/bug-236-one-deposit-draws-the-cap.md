# Bug 236: one order with a value made the next burst draw most of the daily cap

**Found** by an independent tester, a model, with no fault. One order sent 1 coin, and 1,000 trades followed that cost 0.01 in all. The treasury paid 76 of its cap of 100.

**Cause.** The leader multiplied the mean cost of a transaction, value included, by the length of the queue. The same product had two more faults. One dear call priced any queue, and a carrier's fee was taken for that of each queued order.

**Fix.** `Spending.Expect` keeps fees and values apart, and counts orders as well as transactions. It expects no more in fees than the last hour has seen, and no more in value than the open orders send.

My first plan was to leave values out. Two older tests rightly need a burst of deposits to be paid for in its first block. The second was to count the queue's values as they are. An order that can never run would then draw the cap, so a value counts only as far as mined ones suggest it too.

**Tests.** `TestOneDearOrderDoesNotPriceTheQueueBehindIt` drew the whole cap before, and draws nothing now. `TestWhatABacklogIsExpectedToCost` has the fees and the carriers. The tester's case and its control pass on real processes.

**Why no judge saw it.** The simulation judged only the cap, and each of its cascades had orders of one value.

**Cost.** No calls and no gas. A new leader has seen nothing, so in a cascade just after an election its top-ups grow with the fees that are mined, and may come a block later than before. The leader reads each unmined slot four times a second, on a chain with a treasury.
