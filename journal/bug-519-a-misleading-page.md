# Bug 519: the operators' page and its figures misled

**Found by** an independent tester, a model, at 713c57ee. **Fixed.**

## Figures that were never read

A chain that was never read showed its balances, nonces, fees and head as 0, since the API had no value for "not read". Amounts and their metrics are now left out. Nonces and heads are numbers in clients' types, so they stay, beside `unstarted` and `unread`.
The ledger does not record whether a balance was read. A lane never starts without one, so only a zero before its start is taken as unknown. A true zero there shows as unknown too, which spared a new field.

## A carrier

Its hash led to its first member. A stuck carrier that was mined after its members had gone on showed "Paid 0", since their tries were void by then.

| Option | Verdict |
|---|---|
| Answer `/v1/transactions` with the carrier | It breaks programs that expect an order. |
| Add each member's outcome to that answer | Every lookup would read up to hundreds of orders. |
| Let the page read the lane's journal | It needs the nonce from a member's try, which may no longer be listed, and the command would repeat that logic. |
| **`GET /v1/carriers/{hash}`** | Chosen. A token with a prefix is refused, since it shows everyone's keys. |

## The time to drain

[Bug 485](bug-485-time-to-drain-of-two-shards.md) showed the longest of the shards' times, or `unknown` while their paces differed, since "nothing tells" whether shards share a limit. That was wrong: the budget already reports that it holds checks back.
While it does, the time is all the chain's orders over what all shards have signed in the last 15 s, or since the backlog began. Each shard counts that by chain and by second, and keeps the count when its queue empties.

2,000 orders on two shards, behind two endpoints of 150 calls a second. Readings with over 10 s left, on a busy host, one run before and two after:

| Quota | Unknown before | After | Shown against the truth, before | After |
|---|---|---|---|---|
| Learnt | 42 of 85 | 6 of 94, 6 of 82 | 1.0 to 1.6 | 0.5 to 1.4, 0.8 to 1.7 |
| Stated | 6 of 64 | 6 of 61, 6 of 60 | 1.0 to 1.3 | 0.9 to 1.0, 1.0 to 1.2 |
| Stated 20 s into the backlog | 62 of 67 | 6 of 69, 6 of 68 | 1.7 to 2.1 | 1.0 to 1.8, twice |

The six are a backlog's first seconds. What error is left is a pace that changes: a learnt quota gave 5 to 38 orders a second, and stating it raised the mean from 20 to 27. The tester's tenfold error did not appear, before or after.
In the third case one shard signed twice as fast as the other, which is still not traced. A shard that is slow for a cause of its own makes the time too short until the others finish. An order's `eta` is still its own shard's.

Suspended orders no longer make the time `unknown`. An order whose time is set by checks now waits for `check`, where it said `room`.

## The rest

Earlier tries show their times, an order its `min_block`, and a note that no check made has no "block 0". The table of chains fits at 1,280 px, Back closes the dialog, and a link in it keeps the focus there.
From version 8 a skip gives its reading in decimal too. Resuming still replaces who paused: that field is the last change of mode, and the executors' logs have each one.

**Tests.** `TestAFigureThatWasNeverReadIsNotShownAsZero`, `TestACarrierShowsItsOwnFeeAndWhatItDidForEachMember`, the held cases of `TestATimeToDrainIsShownOnlyIfItHoldsWhetherOrNotShardsShareALimit`, and the page's tests in Chromium.
