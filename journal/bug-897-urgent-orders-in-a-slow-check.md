# Bug 897: normal orders pass urgent ones whose check is slow

**Open.** An independent tester, a model, found it.

**How it shows.** 3,000 orders wait out a fee spike, a tenth of them urgent. On three busy cores, 161, 1,132 and 0 normal ones were signed over 100 ms before the last urgent one, by up to 0.8 s. The tester saw 2 s.

**Cause.** Urgent orders are handed out first, but lanes check side by side. In the worst round the last urgent order's story had 487 ms of `no_verdict`: its batch ran out of time, and other lanes had signed normal ones meanwhile.

**Why it is not fixed.** Holding normal orders while any urgent one is in a check would leave one lane working at a time under a steady flow of urgent ones, and let one slow order stop a chain. I did not build it.

**Test.** `TestOpenBug897NoNormalOrderPassesAnUrgentOneWhoseCheckIsSlow` is expected to fail.
