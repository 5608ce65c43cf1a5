# Bug 897: normal orders pass urgent ones whose check is slow

**Fixed for the urgent orders that stand in a queue when it begins to drain.** An independent tester, a model, found it.

**How it shows.** 3,000 orders wait out a fee spike, a tenth of them urgent. On three busy cores, 161, 1,132 and 0 normal ones were signed over 100 ms before the last urgent one, by up to 0.8 s. The tester saw 2 s.

**Cause.** Urgent orders are handed out first, but lanes check side by side. In the worst round the last urgent order's story had 487 ms of `no_verdict`: its batch ran out of time, and other lanes had signed normal ones meanwhile.

**Fix,** in `schedule/head_start.go`. When batches resume after a pause of a second, and over 32 orders are ready, lower priorities wait while an urgent order that was due by then is being checked.
They wait for 2 s at most, and not for a source or for an order that is known to be slow or failing.

On three busy cores, 19, 55 and 607 normal orders passed in three rounds before the fix, and none in three after it. In two of those the last urgent order's batch had run out of time.

**Cost.** A queue with urgent orders in it starts one of their checks later, or up to 2 s if those keep running out of time.

**What is left.** An urgent order that falls due while others are being handed out can still be passed during its own check. Holding normal orders for each would leave one lane working under a steady flow of urgent ones. I did not build that.

**Tests.** `TestNoNormalOrderPassesAnUrgentOneWhoseCheckIsSlow` was the expected failure. `TestOpenBug897NoNormalOrderPassesAnUrgentOneThatFallsDueAmongThem` is expected to fail.
