# Bug 107: beside a rate limit, reverting orders starve sound ones (open)

**Found** by an independent tester, a model.

**How it showed.** There were 16 addresses, and endpoints that allow 1,000 calls a second. With 25 orders a second that revert in simulation, sound orders waited from 10 s to over 15 s, and the queue grew.
With 2 addresses, or 12 such orders a second, they waited about 125 ms. The release has the fault too, but later: 155 ms at 25 a second, and 9 s at 45. Which change lowered that threshold is not known.

**Cause,** from reading only. A lane simulates each revert from every address, 64 orders at a time, and nothing limits that work to a share of the endpoints' quota.

**Test.** `TestOpenBug107RevertingOrdersBesideARateLimitDoNotStarveSoundOnes` is expected to fail. With 50 such orders a second, a sound one is unsigned after 5 s. With 2 addresses the same test passes.

**Fix.** There was no time to try one. Those simulations could be given a share of the quota, behind the checks of other orders.
