# Bug 358: orders that their own limits keep out delay sound ones behind a quota

**Partly open.** Found by an independent tester, a model. The endpoints lacked `eth_simulateV1`, and 1,000 orders had a `max_fee` that did not cover `max_gas`. Each quota then fell to 100 calls a second. Sound orders waited from 2 s to over 90 s, where they took 17 ms with no crowd.

**One cause.** Such orders are checked again and again, since [no price says when to wake them](bug-336-thrifty-order-holds-its-tag.md). They stood in the same file as orders that had only met an outage. So a sound order with two unanswered checks stood behind them all.

**Fix of that.** They have a file of their own, and show `fees` there. `TestAnOrderThatMetAnOutageDoesNotStandBehindThoseThatTheirOwnLimitsKeepOut` failed before. It costs no calls.

**What is left.** In three runs of the tester's case, the longest waits were then 3, 11 and 15 s. That was not traced. The crowd's checks may keep the quota spent while it is being learnt.
The simulation does not show it. `TestOpenBug358OrdersThatTheirMaxFeeKeepsOutDelayNoOtherBehindAQuota` plays the case on a whole cluster. It failed in two runs of three on busy cores, with waits of up to 62 s.
