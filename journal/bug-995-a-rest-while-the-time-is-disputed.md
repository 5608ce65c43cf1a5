# Bug 995: a skipped stop sleeps for as long as the time is disputed

**Fixed from version 9.** An independent tester, a model, found it.

**How it shows.** One of three stores is down, and another's clock is 5 s wrong. After its third skip a guarded stop is to rest for 200 ms. It stays `waiting` through 30 s of a true trigger, though it has no `not_before` or `expires_at`.

**Cause.** `restAfterSkips` and `restAfterDelays` use the timer of `not_before`, and no timer runs while the time is disputed.

**Fix,** in `ledger/timers_rests.go`. Such rests have an index of their own. While the time is disputed, the leader's clock ends them. One that began over 5 s ahead of a command's time ends at once, disputed or not, since a wrong clock has dated it.
An order that was revised with a `not_before` since its last try still waits for an agreed time. Nothing new is stored.

Having no rest during a dispute was not built: an order that is always skipped would pay at every block, and a rest that began just before would still hold.

**Cost.** A change of leader between two clocks that differ can cut one rest short.

**Test.** `TestASkippedStopGoesOnWhileTheTimeIsDisputed` was the expected failure. It now also has a leader whose clock is two hours off either way, an election, and the dispute's end.
