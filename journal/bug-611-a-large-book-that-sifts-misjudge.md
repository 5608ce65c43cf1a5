# Bug 611: in a large book, a stop that sifts misjudge waits for its turn at the checks

**Open,** and narrowed. It is what is left of [bug 610](bug-610-stops-that-sifts-misjudge.md), and was seen only in the core's rig. A reviewer, a model, found that it was worse than listed.

**How it shows.** Beside 5,000 stale stops that sifts cannot judge, one that can run again is still blocked 10 s later.

**Cause.** Only a check can tell it from the rest, and they get 64 a second, or fewer behind a quota. If they all have one trigger and one error, nothing says which to check first.

## What version 9's build changed

If a sift failed a stop wrongly, with the very error that the others' checks give, they had one check a second. That is a day beside 100,000 stops, and [bug 849](bug-849-a-sift-without-its-update.md) showed how easily it comes about.
All blocked stops now share the 64, within the same part of the quota. Four claims take turns, and a turn that is not used goes to the first that can use it.

| Claim | Turns in eight | Among themselves |
|---|---|---|
| Sifts cannot judge it | 3 | Causes take turns. Each stop is due every 3 s. |
| Only a sift has blocked it | 2 | Tags with few stops have their own turns. A new leader forgets this claim. |
| It still reverts in a sift, on a new value of its trigger | 2 | Each trigger's call and cause has its turn, so a small market does not wait for a large one. |
| Any other | 1 | Causes take turns. A round begins at most every 10 s, and every minute from 60 stops on. |

With a strict order, a crowd of 100,000 would shut out the rest for 26 minutes, and a market that keeps moving would shut out the slow round for good.

Two things had to change with the rate.

- Three stops that pass a check and fail a sift wake their whole cause. One brief return of the price now does that to a whole batch. So they count only in three different sifts, and on a block no older than the check's.
- The next batch waits for the last one's answer, and then for three times as long as that took. Otherwise 64 dear calls a second would fill a provider that has no quota to show it.

**Cost.** Without a quota, a book of over 4,000 blocked stops, or of 200 in a moving market, now makes 64 checks a second for as long as it stays. Before, it made one. A provider that bills by the call will show that.

| Option, not built | Verdict |
|---|---|
| Still more checks | Version 7 did that, and they used up the quota for as long as the stops stayed. |
| Run postconditions in the rehearsal's frame | It would end one of the ways in which a sift differs. |

**Tests.** `TestAStopThatSiftsFailLikeTheRestIsSoonChecked`, `TestAPriceThatComesBackForAMomentDoesNotWakeAWholeCause` and `TestNoMoreChecksAreAskedForWhileTheLastAreUnanswered`.
`TestOpenBug611AStopThatSiftsMisjudgeRunsSoonInALargeBook` is expected to fail.
