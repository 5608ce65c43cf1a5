# Bug 140: resting triggers that want more than the quota stop all signing

**Found by** an independent tester, a model. **Fixed in version 6,** by [one budget for each endpoint](one-budget.md). The rest of this page is as of version 5.

**How it shows.** Blocks take 250 ms, and each endpoint allows 200 calls a second. Triggers with distinct calls rest, and 20 plain orders and 20 stops come in 20 s.

| Resting triggers | Signed of 40 | In the last release |
|---|---|---|
| 30 ordinary ones | 40 | Not run |
| 60 ordinary ones | **0** | Not run |
| 200 ordinary ones | **0** | 40, at 28 calls a second |
| 3 that have [no value](bug-29-base-fee-of-conditions.md) | 40 | Not run |
| 10 that have no value | **0** | 40 |
| 200 ordinary ones, with no limit | 40 | 40 |
| 60 ordinary ones, with a limit of 500 | 40 | Not run |

Stops fire and then stay `queued`, with no `last_check`. With 60 ordinary triggers the only warning is `orders_stalled`, which does not name the limit.

**Cause,** by reading. Each distinct trigger call is now an RPC call of its own in each block. Those reads are not rationed, but are charged to the checks' rate (`Took` in `endpoint/budget.go`).
That rate stays a second in debt, so a check's turn never comes within `max_check_age`. A trigger with no value takes the whole proof at every read: three cost about 90 calls a second.

## What is left

**Not tried:** there was no time to test a fix from outside. The likely fix is to reserve a share of the quota for checks, ration triggers to the rest, and warn of it.
Triggers would then be read in fewer blocks, so stops would fire later and could miss a short move.

`TestOpenBug140RestingTriggersLeaveChecksAShareOfAQuota` shows the debt.
