# Bug 571: lines still outlast 60 s at ten calls a second

**Found** while fixing [bug 477](bug-477-small-quota-never-learnt.md), of which it is the rest. Version 7 has it too. **Fixed** in version 8.

**How it showed.** Four lanes hold six shunned calls each, and three endpoints fall to 10 calls a second. On real processes the lines took 47 to over 102 s. In the simulation, with a learnt quota, 18 seeds of 24 were late.
Sixteen lanes of stuck carriers at 25 calls a second were late in about one run in a hundred.

We had blamed sends that were in debt. A count of the calls by kind showed what had put them there.

## At 25 calls a second

Every lane reads its guard again once a minute, on the credit of sends, and repeated a failed read after 250 ms. Sixteen lanes did so together, and all were refused in part. For 40 s those reads took 280 of each 300 calls, and no-ops took one to five.

A guard that is verified is now read again only with credit, and not by a stuck lane. Behind a quota, the wait after a failed read doubles. None of 200 seeds is late, though that mix plans its no-ops for the last block, and the longest gap is 59.9 s.

## At 10

Times are until all 24 nonces are mined, with a learnt quota.

| Change | Seeds | Median, s | Late |
|---|---|---|---|
| None | 24 | 71 | 18 |
| A send takes at most half a second of the limit. | 24 | 75 | 19 |
| Following and sweeps owe a whole request, where debts were cut to about 2 s. | 24 | 71 | 16 |
| Signed transactions that wait go before following. | 72 | 48 | 4 |
| All three | 72, 160 | 46, 47 | 1, 6 |
| And a lane owes nothing for a slot that it has seen used. | 160 | 47 | 5 |
| And the limit is kept while most calls are refused. | 160 | 44 | 1 |
| And a window that is up to four calls short is no sign of noise. | 400 | 44 | 0 |

With the quota stated, the median fell from 52 to 44 s, and no seed was late. On real processes, two runs took 46 and 48 s, beside 49 and 59 s before.

- **Following took two thirds of the quota.** It came first, and could never catch up with four blocks a second.
- **A follower that was 35 s behind stopped the clock.** The lane knew that its first no-op was mined, so it bumped nothing, and took that for being cut off.
- **The learnt limit was lost.** With 85% of calls refused, the pool came to bear 100% as noise, though its own rule is that no more than 70% ever is. And a limit grew a thousandfold while it was eased, and had that size when easing ended.

**What failed.** Sends first at any size of quota made 400 undone calls take 16 s to mend behind 300 calls a second, where they take 9.5. So that holds only under 64 calls a second.
Making sends owe a whole request too made 8 seeds of 160 late, where 5 were.

**Tests.** `TestLinesAreClearedInTimeAtTenCallsASecond`, `TestALimitHoldsWhileMostCallsAreRefused` and `TestASoundGuardIsReadAgainOnlyWithCreditAndEverMoreSeldom`. The sample of mixes has the second guard again.
`TestNoLineIsLateAtTenCallsASecondThatAreNotStated` sweeps seeds.

**Left.** `TestALaneThatNoQuotaWouldMoveHoldsNoOtherBack` passes on its own seed, and fails on about one in ten others, as it did before. Following takes half of its quota, and a sound order then waits just over the 2 s allowed.
Sparing the rechecks behind the refused call changed nothing, and slower repeats of that call left 6 seeds of 80 where there were 8. Neither was kept.
