# Bug 107: beside a rate limit, reverting orders starved sound ones

**Found** by an independent tester, a model.

**How it showed.** There were 16 addresses, and endpoints that allow 1,000 calls a second. With 25 orders a second that revert in simulation, sound orders waited from 10 s to over 15 s, and the queue grew.
With 2 addresses, or 12 such orders a second, they waited about 125 ms. The release has the fault too, but later: 155 ms at 25 a second, and 9 s at 45. Which change lowered that threshold is not known.

**Cause.** A lane simulated each revert from every address, 64 orders at a time, twice over, and nothing kept that to a share of the quota. Meanwhile each such order was checked again every second,
ahead of younger ones, and each check could ask another lane for the same cross-check.

**Fix.** Behind a limit, cross-checks go one at a time in small parts, at a rate that halves at each refusal. A revert is not asked for again without its price if the sender's balance pays for any gas.
The leader puts off the next check of an order that awaits its cross-check while such orders are many, or while other orders queue.

**What was not enough.** With only the rate for cross-checks, which came with [bug 108](bug-108-checks-that-use-up-a-quota.md), a sound order was still unsigned after 5 s. The repeated checks alone filled the quota.

**Tests.** `TestRevertsThatAwaitTheirCrossCheckDoNotStarveOtherOrders` fails without the leader's part. `TestConfirmationsOfFailuresLeaveRoomForChecks` and `TestSimulationsThatConfirmGoInPartsBehindALimit` came with the rest.
They replace the test on processes that pinned the bug, whose limit of 5 s needs a quiet machine.

**On real processes.** That test, with 50 reverting orders a second for 20 s, failed before and passes. The sound orders waited 33 ms at the median, and 824 ms at most. The last of the 1,000 reverts had failed 62 s after the load ended.

**Cost.** Behind a limit, reverting orders end late. While over 16 orders wait for a check, one whose failure is unconfirmed is checked again up to 15 s later, and in a queue up to a minute later.
