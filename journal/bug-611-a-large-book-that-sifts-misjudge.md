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

`kestrel bench --case R8 --chain-model base` ran in turn at 70a418de and d67b08e3, three times each with new seeds, on a quiet machine of 32 cores. The later commit has other fixes too. No order was lost or refused, and the audits were clean.

| | 70a418de | d67b08e3 |
|---|---|---|
| `R2` alone, wait | 12.7, 12.7 and 12.6 s | 13.7, 12.7 and 12.9 s |
| The crowd fired a minute before | 17.7, 20.4 and 18.8 s | 16.5, 17.0 and 16.1 s |
| The crowd fires with it | 28.3, 29.0 and 27.8 s | 27.8, 26.9 and 27.8 s |
| The price comes back, and limits are preconditions | 1.6 to 2.0 s | 1.8 to 2.3 s |
| The same, with limits only in the calls | 4.6 to 5.0 s | 4.6 to 5.2 s |
| RPC calls a second, with the crowd | 127 to 150 | 313 to 325 |

So sound orders wait no longer, and the calls have more than doubled. The first case with the crowd still misses 1.2 times `R2`.

**Those checks now share their calls,** where the stops are guarded. Each took an `eth_call` on every endpoint, for a run that mostly ends at its first condition. The runs of one batch now go in [one call's frames](provider-gas.md), each alone and reverted, so the same 64 are checked.
In one run each of `r8-with`, on four cores, that took the calls from 317 a second to **146**, which is 70a418de's figure. Its cascade took 44.5 and 44.3 s there. The price came back in 2.2 and 2.4 s with limits as preconditions, and in 5.8 and 6.4 s without.
A plain stop's check still takes calls of its own, and so does a run with a value. `TestBlockedStopsShareTheCallsOfTheirChecks` holds each result against that of the stop by itself.

| Option, not built | Verdict |
|---|---|
| Still more checks | Version 7 did that, and they used up the quota for as long as the stops stayed. |
| Run postconditions in the rehearsal's frame | It would end one of the ways in which a sift differs. |

**Tests.** `TestAStopThatSiftsFailLikeTheRestIsSoonChecked`, `TestAPriceThatComesBackForAMomentDoesNotWakeAWholeCause` and `TestNoMoreChecksAreAskedForWhileTheLastAreUnanswered`.
`TestOpenBug611AStopThatSiftsMisjudgeRunsSoonInALargeBook` is expected to fail.
