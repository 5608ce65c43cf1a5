# Bug 880: the checks of large blocked stops overflowed a frame

**Found by** an independent tester, a model. **Fixed.**

**How it showed.** Seventy blocked stops each had 64 preconditions of 16 KiB. Every 3 s the leader put 64 of them in one message, which was over a link's 64 MiB, and dropped that executor. Lanes changed hands 78 times in 30 s.

**Cause.** A round of checks was bounded by its count of orders, and not by their bytes.

**Fix.** A message takes 1 MiB of them. The rest follow 100 ms apart, each to the next lane, and no new round begins until they have gone. Cutting the message alone would have left 64 MiB in the link's queue at once.

**Cost.** A chain's blocked stops get about 10 MiB of checks a second. So a round of those seventy takes 7 s. Stops of a usual size never reach that.

**Test.** `TestLargeBlockedStopsAreCheckedInMessagesThatFit`.
