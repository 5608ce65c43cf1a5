# Bug 772: without gas limits, the plain soak needs more than its quotas

**Open.** It is what is left after [bug 770](bug-770-where-a-quota-went.md). The soak without `--gas-limits` was not run again, since by arithmetic it cannot pass.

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

**`R1` cannot reach its 85% either.** The rate that it is held against, about 87 a second, pays for no following. An order's [own eleven calls](plain-overhead.md) take 354 units, so what following leaves carries 71, or 81%. Its checks of five orders add 65 units to each, which leaves 69%. It gets 61%.
The rest goes in the first 6 s, before any quota is known, and while an endpoint whose first limit was found too low waits for its turn to be probed.

| Option | Verdict |
|---|---|
| One run, or one endpoint for each | That brought bugs 28 and 34. |
| The guard | A carrier's check does not grow with its members, and its soak passes. |

**Test.** `TestOpenBug772ThreeOrdinaryProvidersCarryNinetyOrdersASecondWithoutGasLimits` is expected to fail.
