# Finish what is signed before signing more

Behind a full quota, a reorg's undone calls were sent again at one a second, while new orders went at full speed. That is half of bug 232, and the `chain_unreachable` of bug 271.

Sends and the checks before resends share one purse, and a send may overdraw it twice as far as a check. New orders were admitted on another purse, so their sends kept this one below what a check needs.
A send that the budget kept back also came back as unanswered. The lane backed off, sent one call at a time, and blamed its endpoints.

## The rule

- A send that the budget keeps back is *withheld*. The lane takes it out of the result before anything is concluded: `lane/withheld.go`. So is one that meets a provider's rate limit, unless none has got through for 10 s.
- A lane says so whenever a send or a recheck that it wants finds no credit. Heartbeats take that to every shard's leader, which hands out only urgent orders until 0.4 s have passed without it.
- An urgent check that begins meanwhile pays for its sends from the checks' purse: `Account.Prepay`.

The gate is in the scheduler, since a lane's room has no priority. Cutting the checks' share instead, as a first trial did, would leave an urgent order no lane with room.

## What was tried

`TestWhatIsSignedIsFinishedBeforeMoreIsSigned` undoes 400 calls behind three quotas of 300 calls a second, where a send costs 10. A thousand new orders are due.

| Design | Amid normal orders | Amid urgent ones |
|---|---|---|
| Version 6 | `chain_unreachable` after 3 s | The same |
| The gate, and checks prepay only on an executor whose own calls wait | 17 s | 155 were mined after 25 s, beside 410 new ones |
| Checks prepay on every executor | 17 s | About 220 beside 235 |
| Prepaid sends also count as the checks' use, so that the pool does not pay twice | | About 235 beside 235 |
| Sends that meet a provider's limit are withheld too | 16 to 18 s | All mined in 39 to 45 s, beside about 400 new ones |

I had guessed that only the budget's own refusals needed the new name. Without the last row, one seed in six still showed `chain_unreachable`, and so did real processes with a learnt quota.

The gate then still leaked. A call that has had one recheck gets its next only if the credit would cover its send, and that wait was not reported. On real processes, two lanes moved two nonces a second beside 70 new calls. In the simulation, 94 new orders passed. Now none does.

On real processes, with the soak's quotas, the slowest lane had moved 1.2 to 1.4 nonces a second. It now moves 9.9, and 10.5 with no new orders at all.

The gate also hid a backlog at first. Its time did not count as waiting, so `orders_backed_up` came late on 7 seeds of 16. It counts now.

## What it costs

- Normal orders wait until a reorg is repaired: 10 s in that run.
- Urgent orders have a quarter of the quota meanwhile, where they could take most of it.
- The simulation's cascade behind quotas signs 61 to 65 orders a second, where it signed 66.

## What stays

A lane without credit still rechecks one call a second, or [fewer behind a small quota](bug-214-lines-behind-a-small-quota.md), and still sends one every 2 s. Those were to go with this rule. But lanes of one executor share a purse, and whichever asks first takes it, so they are what keeps one lane from starving another.

## The rules in detail, at version 8

What is signed comes first. While a signed transaction waits for [quota](../docs/chains.md#rate-limits), only urgent orders are checked on its chain, in every shard. One that could not be mined anyway, as when its key has no funds, holds no order back.
Urgent orders keep a quarter of the quota, which then pays for their sends too. A send that waits for quota counts against neither its order nor its endpoints.
While the quota is spent, no-ops are signed without a read, and calls are rechecked only as often as it can pay for.
Rate limits that let no transaction through for 10 s are an outage.
