# Bug 997: behind a quota, guarded stops on many feeds blind every trigger

**Fixed, except for megabytes of signed prices or most of a thousand feeds behind a tiny quota.** An independent tester, a model, found it.

**How it showed.** Each endpoint allows 100 calls a second. 200 guarded stops rest on a feed each, and 20 others on one on-chain price. That price crossed, and so did 20 feeds. None of the 40 fired in 48 s.

**Cause.** A guarded trigger rests behind its feed's update call, and must see no other feed's. The lens reverted no update, so each feed was an `eth_call` of its own. All near triggers share one read of 1 s, which the quota could never pay for.

**Fix.** One call of the lens makes a *tour* of readings. Each has its own updates and views, in a frame that is reverted, so it sees just what it would in a call of its own. A call holds up to 50 readings, 1,000 views and updates, and about 96 KiB. A request holds 100 readings.
Readings that a node's cap on gas leaves out go in further calls. If a tour reaches none, each is made by itself, so the frame's gas fails nothing that fitted before.
Near triggers with no update have a read of their own, so feeds that the quota cannot pay for blind no other.

| On real processes, one run each on a busy host | With the ration below | With tours of any length |
|---|---|---|
| 200 feeds at 100 calls a second | At most 3.2 to 9.5 s | At most 0.34 s |
| 60 feeds at 25 | 18 of 20 never fired | Median 0.5 s, at most 3.4 s |
| 500 feeds 280 ms away, after 6 s at 100 calls | Up to 21 s | At most 1.0 s |
| 200 feeds of 1,400 bytes at 25 | Not run | Median 1.4 s, at most 3.6 s |
| 200 feeds of 16,000 bytes at 100 | Median 2.5 s, at most 3.0 s | Median 0.6 s, at most 1.9 s |

In the last case the stops with no source took 2.0 s, against 16 ms, since a pass waits for all its reads and this one sent 6 MB to each endpoint.

**Tours were first unbounded** (b8279209). Another tester, a model, gave 1,000 feeds updates of 800,000 gas, on nodes that run 500 million a second. Each read then met the cap on gas, took a second request, and queued twice.

| The median stop fired after | |
|---|---|
| A call for each feed | 2.7 to 6 s, or 18 s in version 8 |
| Tours of any length | 11 to 28 s |
| 100 readings in a request and in a tour | 23 s |
| 100 in a request, and 50 in a tour | 5 and 10 s |

With that bound, the first four cases above took at most 0.33, 2.1, 0.9 and 1.7 s.

**Cost.** An endpoint runs a tour's updates one after another, where it might have run calls side by side. Updates that use more than its cap together take a second round trip.

## What lost: a ration of feeds

Once a read of over eight feeds lacked the budget, only eight were near, and the sweep read the rest in turn. That is commit 708ea272.

| Attempt, at 100 calls a second | Stops with no source | Stops on feeds |
|---|---|---|
| Eight near, and the sweep in reads of eight, all at once | 74 ms | 8 of 20 never fired. The reads drew lots for the quota. |
| One such read at a time | 358 ms | Up to 13 s |
| Crossed triggers first, and two near while the sweep is behind | 68 ms | At most 2.6 s |

No length of the ration was right. A minute made stops 21 s late after 2 s of 429s. A span that doubled from 1 s (ae9feee0) undid the sweep's round at each retry, for waits of 42 s.
A minute only once the quota was seen to pay for few feeds still followed a throttle of 5 s. Testers broke each of these.

**What is left.** A read takes a call for every 33 feeds, with its canaries, or for every 96 KiB of signed prices. If a second of the quota cannot pay for that, stops on those feeds do not fire. At 25 calls a second that is, by arithmetic, 800 feeds that are all near, or 150 with the largest prices.

**Tests.** `TestFiftyFeedsShareACall`, `TestUpdatesThatUseUpTheirGasHoldNoOtherFeed` and `TestEachReadingOfATourSeesOnlyItsOwnUpdatesWithAnyGas` run on real nodes. `TestFeedsThatAQuotaCannotPayForBlindNoOtherTrigger` and `TestAThrottleThatHasEndedDelaysNoFeed` are the follower's.
`TestOpenBug997StopsOnManyFeedsWithTheLargestPricesFireBehindATinyQuota` is expected to fail.
