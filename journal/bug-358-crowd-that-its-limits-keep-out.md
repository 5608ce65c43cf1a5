# Bug 358: orders that their own limits keep out delay sound ones behind a quota

**Found** by an independent tester, a model. The endpoints lacked `eth_simulateV1`, and 1,000 orders had a `max_fee` that did not cover `max_gas`. Each quota then fell to 100 calls a second. Sound orders waited from 2 s to over 90 s, where they took 17 ms with no crowd.

**One cause.** Such orders are checked again and again, since [no price says when to wake them](bug-336-thrifty-order-holds-its-tag.md). They stood in the same file as orders that had only met an outage. So a sound order with two unanswered checks stood behind them all.

**Fix of that.** They have a file of their own, and show `fees` there. `TestAnOrderThatMetAnOutageDoesNotStandBehindThoseThatTheirOwnLimitsKeepOut` failed before. It costs no calls.

**Two more causes.** Waits of up to 57 s remained, in two runs of three on a whole cluster. The guess was that the crowd kept the quota spent. A trace of every batch showed that it stood in the way.

- While the quota held the next batch back, lanes looked idle, so failing orders were let back into their lines. They are the oldest, and filled every batch. A sound order had no check for 11 s.
- With that mended, two runs of eleven still had a wait of 9 s. Idle lanes let over 200 back at once, where a batch took 15.

**Fix of those.** Lanes are not idle while an order is ready and waits for the next batch's time. Idle lanes take only as many plain orders as the quota pays for in 250 ms, or 16.

**Tests.** `TestFailingOrdersDoNotFillEveryBatchThatAQuotaAllows` and `TestIdleLanesTakeNoMoreFailingOrdersThanAQuotaSoonPaysFor` each failed before.
The expected failure on a whole cluster then passed ten times of ten, with no wait over its 8 s. It timed real processes, which a busy host would fail, so those two replace it.

**Cost.** No calls. The crowd still uses the spare quota, so a sound order can wait a second or two.
