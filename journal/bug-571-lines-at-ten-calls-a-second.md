# Bug 571: lines still outlast 60 s at ten calls a second

**Found** while fixing [bug 477](bug-477-small-quota-never-learnt.md), of which it is the rest. Version 7 has it too. **Mostly fixed.** It stays open for about one run in 160, with a quota that is not stated.

**How it showed.** Four lanes hold six shunned calls each, and three endpoints fall to 10 calls a second. On real processes the lines took 47 to over 102 s. In the simulation, with a learnt quota, 18 seeds of 24 were late.
Sixteen lanes of stuck carriers at 25 calls a second were late in about one run in a hundred.

We had blamed sends that were in debt. A count of the calls by kind showed what had put them there.

## At 25 calls a second

Every lane reads its guard again once a minute, on the credit of sends, and repeated a failed read after 250 ms. Sixteen lanes did so together, and all were refused in part. For 40 s those reads took 280 of each 300 calls, and no-ops took one to five.

A guard that is verified is now read again only with credit, and not by a stuck lane. Behind a quota, the wait after a failed read doubles.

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

With the quota stated, the median fell from 52 to 44 s, and no seed was late.

- **Following took two thirds of the quota.** It came first, and could never catch up with four blocks a second.
- **A follower that was 35 s behind stopped the clock.** The lane knew that its first no-op was mined, so it bumped nothing, and took that for being cut off.
- **The learnt limit was lost.** With 85% of calls refused, the pool came to bear 100% as noise, though its own rule is that no more than 70% ever is. And a limit grew a thousandfold while it was eased, and had that size when easing ended.

**What failed.** Sends first at any size of quota made 400 undone calls take 16 s to mend behind 300 calls a second, where they take 9.5. So that holds only under 64 calls a second.
Making sends owe a whole request too made 8 seeds of 160 late, where 5 were.

**Tests.** `TestLinesAreClearedInTimeAtTenCallsASecond`, `TestALimitHoldsWhileMostCallsAreRefused` and `TestASoundGuardIsReadAgainOnlyWithCreditAndEverMoreSeldom`. The sample of mixes has the second guard again.
`TestOpenBug571NoLineIsLateAtTenCallsASecondThatAreNotStated` searches for the rest.
