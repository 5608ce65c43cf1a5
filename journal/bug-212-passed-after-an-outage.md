# Bug 212: an urgent order is passed after an outage

**Open.** Found by seed 7231 of `TestSeeds -endpoints`, which `TestOpenBug212AnUrgentOrderGoesFirstAfterAnOutage` plays.

An urgent order and a normal one fell due while the endpoints were failing. The normal one was signed 17 s later, and the urgent one was still queued.

The likely cause is that orders whose checks had no verdict come back in turns, and each priority gets its turn. That keeps urgent orders that fail for ever from starving the rest. No experiment has confirmed it.
More turns for urgent orders would shorten the wait. Strict priority would bring the starving back. Neither was built.
