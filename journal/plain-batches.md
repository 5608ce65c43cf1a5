# Larger plain batches behind quotas

**The problem.** `R1` on Base took 196 s, where its target is 140 and its limit 128.

**The result.** It took 152 s in one whole run, before the last mends. 4,000 orders took 56.6 to 60.4 s in the runs after that, from 71.4. **The target is missed.** No call of a check was dropped, and [the estimate stays](#the-estimate-stays).
All figures are single runs on four cores of a shared, busy machine. Equal runs differ by about a twentieth.

## Where an order's units go

A throwaway build logged each request. I had expected unused quota, as [an earlier count](plain-overhead.md) had found. But 94% was in use, so only an order's price could fall.

| Units an order | Before | After | The least |
|---|---|---|---|
| An estimate and two runs, on two endpoints | 208 | 214 | 200 |
| Conditions | 103 | 61 | 53 |
| The send | 50 | 50 | 50 |
| Following | 74 | 42 | 40 |
| Heads and canaries | 26 | 12 | |
| The rollup's fees, polls and repairs | 9 | 9 | |
| In all | 470 | 388 | 343 |
| Orders in a batch | 5.1 | 12.1 | |
| Calls | 13.1 | 12.0 | |
| Quotas in use | 94% | 96% | |

Before is 4,000 orders without their first 10 s, and after is a whole run of 11,279, shortly before the last changes.

## What changed

Each row adds to those above it. The rate is from the tenth second on, of 4,000 or 5,000 orders. The first two rows had seed 11, whose blocks are full, and the others seed 12.

| Change | Units | Orders a second |
|---|---|---|
| None | 470 | 60.0 |
| **Stops that share a trigger go together,** as [a carrier's members do](carriers.md). A batch reads each condition once, but five stops in order of age hardly ever share a price. | 438 | 64.4 |
| **One credit for all executors' checks,** batches of a fifth of a second's limit, and **a limit from its history** | 391 | 72.2 |
| **The leader sets the pace,** and the credit only corrects it | 417 | 69.5 |
| A limit is confirmed at its first refusal | 404 | 70.7 |
| **Receipts are picked wherever that is cheaper,** which is up to 23 in a block. It was 11. | 389 | 74.0 |
| With the mends below, in three runs | 383 to 399 | 71.0 to 76.2 |

**One credit.** Each executor saved up its own sixteenth of a quota, and went into debt for a batch. Those debts fall on the same endpoint by chance, which is why larger batches had [gained nothing](plain-overhead.md#what-lost).
The pool now keeps one credit for each endpoint, and every heartbeat's answer carries it. The saving up, the signers' stagger and their turns are gone.
A limit that is on trial or has lapsed still leaves each executor a credit of its own, since they then all overdraw at once and show if it has gone. With one credit there, a burst after a passing trouble got a third of its rate, or nothing.

**The pace.** At first lanes offered room once the credit was there. All then saw it at the same moment. In the simulation the rate fell from 71 to 67, urgent orders waited twice as long, and signing stopped for up to 5.6 s.
The leader now spaces batches by the credit's income, from half that pace in debt to twice it when full. So lanes nearly always have room for an urgent order. Urgent batches are spaced among themselves too, by 250 ms at most.
That cost following its empty blocks, which lumps had left. Picking gave that back.

**The history.** A second of refusals gave limits from 7,700 to 12,500 for a true 10,000, and with one credit a limit that was too high was never put right. Its budget grew to 170,000, and in a later run 4,000 orders took 72 s for that.
A provider that saves up a second's worth passes T+1 seconds of its limit in the T seconds before it refuses. The highest such quotient was within 4% at nearly every probe, and refusals far past a limit now set it so too. A first limit still goes mostly by the second of refusals, since the history is then short.

**The far endpoint** must be in most pairs, and takes 210 ms over 15 orders. A check chose among endpoints of up to 187 ms, and now 281 while quotas are short.

## In the simulation

Three providers, 20 seeds each, with an urgent stop now and then. These are medians, with the worst in brackets, from shortly before the last changes.

| Calls a second | Orders a second | Longest urgent wait, s | Longest stop of signing, s | Refused a second |
|---|---|---|---|---|
| 300, before | 70.9 | 0.3 (0.8) | 0.3 (0.5) | 43 (94) |
| After | 73.7 | 0.3 (0.4) | 0.5 (0.6) | 14 (23) |
| 100, before | 9.2 | 0.3 (1.4) | 0.4 (0.8) | 25 (69) |
| After | 11.7 | 0.3 (0.8) | 0.7 (2.4) | 4 (14) |
| 25, before | 2.5 | 0.8 (1.4) | 0.9 (2.6) | 5 (8) |
| After | 2.7 | 0.6 (1.0) | 0.6 (2.2) | 1 (4) |

## Neighbours

`R4` guarded on Base, with seed 5, took 21.4 s before, and 18.3 and 21.3 s after. The last shared its cores with tests. Its urgent orders took 1.4 s before, and 1.2 s in both.
Plain `R5` never meets a limit, so nothing here applies to it: 712 ms before, and 811 after. A trace showed a ninth of its checks ending with "no two RPC endpoints have a block yet that is as new as the order", which is not mended. `R3` was not run.

## What it costs

- **A provider that counts every call alike,** and whose quota is not stated, pays for each picked receipt. Between 55 and 115 orders a second on 200 ms blocks that is two more calls an order, by arithmetic. Shared triggers give most of that back in a cascade. It was not run. A stated quota avoids it.
- A check's lump is a fifth of a second's limit, where it was at most an eighth. Providers that save up much less than a second, or much more, were not run.
- The first 8 s of a burst sign about a sixth fewer in the simulation. So a time to drain now waits for 56 orders, and not 32. At 100 calls a second its first figure was still over 1.5 times too long on one seed of eight, and before on none.

## What lost

| Tried | Result |
|---|---|
| Batches of a third of a second's limit | 47.8 orders a second. The far endpoint was left out as too slow. Two runs shared the cores. |
| Batches of 30, in two requests, so that more blocks are empty | 68.4 for 70.7. Following fell by 17 units, and refusals wasted more. |
| The credit also pays for following and sends, as the provider's does | One stuck lane's resends held sound orders for over 2 s. |
| The flow since the last probe as a floor for the limit | It never rose above what the budget had allowed. |
| Not splitting a batch that is late beside refusals | 58.0 and 59.8 s for 4,000 orders, against 56.6 and 60.4. The first second's flood lasted longer. |
| Any lane's word on the pace | A lane that has checked nothing guesses twice too high, and cost the simulation a tenth. |

## The estimate stays

A function's learnt limit could stand in for the estimate, which would save 40 units, or about 15 s. I did not build it, since by reading it is a weaker check.
The estimate is the only run of the call on the checked block, with the sender's own balance. The two runs are [two blocks later](gas-limits.md#anvil-still-lost-one-upkeep-order-in-40), and no node simulates a block at its parent's time.
So a call that opens at a block or a time would be signed up to two blocks or seconds early, and revert on chain. A run's gas is also net of refunds, and lacks a rollup's charge for data.

## What stands in the way

140 s needs 80 orders a second from the first second on, which is 360 units an order at 96% of the quotas. Its own calls and its receipts take 343.

| Above that | Units, or time |
|---|---|
| A batch's heads, canaries, price and fees | 25 |
| Checks that are repeated: at probes, for a `max_fee` under the function's last limit, and for slow replies | 20 |
| The first 4 s, before any quota is known | About 3 s |

With the quotas stated, the calm part of a run signed 80 a second, at 372 units.
