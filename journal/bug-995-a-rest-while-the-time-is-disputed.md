# Bug 995: a skipped stop sleeps for as long as the time is disputed

**Open.** An independent tester, a model, found it.

**How it shows.** One of three stores is down, and another's clock is 5 s wrong. After its third skip a guarded stop is to rest for 200 ms. It stays `waiting` through 30 s of a true trigger, though it has no `not_before` or `expires_at`.

**Cause.** `restAfterSkips` and `restAfterDelays` use the timer of `not_before`, and no timer runs while the time is disputed.

| Option, not built | Verdict |
|---|---|
| No rest while the time is disputed | An order that is always skipped would pay at every block. A rest that began just before would still hold. |
| Timers of their own for rests, on the leader's clock | It is the right one. It changes how the ledger applies commands, and a rest that a wrong clock has dated must end under the next leader too. |

**Test.** `TestOpenBug995ASkippedStopGoesOnWhileTheTimeIsDisputed` is expected to fail.
