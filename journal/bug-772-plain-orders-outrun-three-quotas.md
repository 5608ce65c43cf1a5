# Bug 772: without gas limits, the plain soak needs more than its quotas

**Open.** It is what is left after [bug 770](bug-770-where-a-quota-went.md). The soak without `--gas-limits` [still fails](soak.md#the-soaks-of-version-9).

Three providers give 30,000 units a second, and a chain has about 86 orders a second to sign. Nine in ten take an estimate and two runs on each of two endpoints, which is 200 units, and the rest take 52.

| Units a second | |
|---|---|
| Those checks, once each | 16,100 |
| Sends | 4,300 |
| Following | 4,900 |
| Checks that fail or are repeated, a fifth more | 3,200 |
| Cross-checks and other sweeps | 1,500 |
| Heads, canaries and shared conditions, in 11 checks | 3,200 |
| In all | 33,200 |

The first three alone take 84% of the quotas. The next two follow from [what ends an order](../docs/orders.md#when-a-check-fails), and take the rest. The soak also takes one provider away for up to 90 s, and must then catch up.

## After [larger batches](plain-batches.md)

It is still open. A soak of three minutes, with its seed and quotas, passed both judges, but orders already waited 47 s. In the whole one they waited nine minutes.
In a backlog the chain with stated quotas spent 28,900 units a second, checked 90 orders a second and signed 69, in one run on a busy machine.

| Units a second | Measured, for 69 orders | The least, for 86 |
|---|---|---|
| Estimates, runs and calls | 17,200 | 15,900 |
| Sends | 3,400 | 4,300 |
| Receipts | 2,500 | 3,400 |
| Heads, canaries, shared conditions and balances | 2,100 | |
| Cross-checks and sweeps | 1,800 | |
| Polls, triggers, finality and repairs | 1,900 | |

Nearly a fifth of its checks fail, as its orders are meant to, and a twentieth are repeated with another gas limit. At that price 86 orders need about 34,000 units.
With no failed check and no other work they need 23,600, which is still more than two providers give while the third is away.

| Option | Verdict |
|---|---|
| One run, or one endpoint for each | That brought bugs 28 and 34. |
| No runs for an order whose last check failed | Not built. It would save up to 2,500 units a second, and cost such an order a second check once it passes. |
| A learnt limit in place of the estimate | It would save 3,400, and is [a weaker check](plain-batches.md#the-estimate-stays). |
| The guard | A carrier's check does not grow with its members, and its soak passes. |

**Test.** `TestOpenBug772ThreeOrdinaryProvidersCarryNinetyOrdersASecondWithoutGasLimits` is expected to fail.

## Is there no fix?

A reviewer had argued that there is none. A second reader, a model, tried to break that. **It does not hold.** The table's own least is 23,600 units a second, of 30,000. And a plain order's runs could share calls, as a carrier's members do. It is a missed speed, and no limit.
