# Bug 997: behind a quota, guarded stops on many feeds blind every trigger

**Fixed, except behind a tiny quota, and at a price after a brief throttle.** An independent tester, a model, found it.

**How it showed.** Each endpoint allows 100 calls a second. 200 guarded stops rest on a feed each, and 20 others on one on-chain price. That price crossed, and so did 20 feeds. None of the 40 fired in 48 s.

**Cause.** A guarded trigger rests behind its feed's update call, so each feed is an `eth_call` of its own. All near triggers share one read of 1 s, which the quota could never pay for.
A read that lacks budget is not split, since a call of the lens costs the same whatever it holds. That is untrue of feeds.

**Fix.** When such a read of over eight feeds lacks the budget, feeds are rationed. Only eight are near, or two while the sweep is behind, as with direct calls.
The sweep reads the rest in turn: eight that are due and eight that are hurried, and no more until those are answered. Nothing changes while the quota pays.

| Attempt, on real processes at 100 calls a second | Stops with no source | Stops on feeds |
|---|---|---|
| Before | None in 48 s | None in 48 s |
| Eight near, and the sweep in reads of eight, all at once | 74 ms | 8 of 20 never fired. The reads drew lots for the quota, and a second opinion had to win on two endpoints. |
| One such read at a time | 358 ms | Up to 13 s. A trigger that had crossed was put back with the due ones, and waited a round for its second opinion. |
| With that mended, and two near while the sweep is behind | 68 ms | 1.7 s, and at most 2.6 s |

Each is one run.

**For how long.** At first it was always a minute. A second tester, a model, showed that 2 s of 429s then made 500 feeds fire up to 21 s late, where the release took 0.9 s.
A span that doubled from 1 s (ae9feee0) mended that, but behind a real quota each retry undid the sweep's round, and stops waited up to 42 s.
So a ration lasts 2 s, and a minute once the reads of few feeds are paid for while that of many is not. The hiccup's stops fire in 0.9 s again. Behind the quota two runs gave at most 3.2 and 8.6 s, and one with the fixed minute 9.5 s.

**Cost.** Once a minute the whole read is tried again, and every near trigger waits a second or more for it. While feeds are rationed, a call that many orders share may be swept, and not read at every block.

**What is left.** With 60 feeds at 25 calls a second, the stops with no source now fire in 0.3 s, but 18 of 20 on feeds did not in 48 s. Following the blocks seems to leave the sweep only its twentieth of that quota. I did not trace it.
And a third tester, a model, showed that 100 calls a second for 5 s still starts the long ration. 500 feeds then fire up to 21 s late for a minute, where version 8 took 0.7 s. The fix stays, since version 8 fires nothing behind a quota that lasts. A ration that grows with each read that is paid for would mend this, and was not built.

**Tests.** `TestManyFeedsBehindAQuotaBlindNoTrigger` fails without the fix, and `TestManyFeedsAreReadAtEachBlockOnceTheQuotaPaysForThem` and `TestABriefLackOfQuotaRationsFeedsBriefly` show that rationing ends.
`TestOpenBug997StopsOnManyFeedsFireBehindATinyQuota` and `TestOpenBug997AThrottleThatHasEndedRationsNoFeeds` are expected to fail.
