# Bug 284: a dispute of the stores' clocks left a gap open

Found by an independent tester, a model. One store's clock was 3 s wrong, another store was dead, and the pool forgot a lane's calls. The first had an `expires_at` a day away. It was neither sent again nor given a no-op, and 20 orders were still behind it after 130 s.

While the time is disputed, such a call may have expired, so it is not rechecked. The lane thus owed it a resend for ever, and that stops the lane's clock.

It is now barred, like any call that Kestrel will not send. The clock runs, and it gets its no-op, which needs no agreed time. Its try is [`delayed`](blame.md), and the calls behind it keep theirs.

The test is `TestACallThatMayHaveExpiredLeavesNoGapWhileTheTimeIsDisputed`. The tester's case now closes its gap in time. The simulation's judge had excused every gap while the stores' clocks were wrong.

A dispute of over 25 s now costs such a call a no-op, if it needs a resend or a bump meanwhile. That ends an order with `once`.
