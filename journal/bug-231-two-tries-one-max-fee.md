# Bug 231: two open tries spent 174% of `max_fee`

**Found by** an independent tester, a model, in a run of random batches and then with a script.

**How it showed.** A guarded order left a slow carrier for a second. Both were mined, and its call reverted in each. The chain took 261,869 gwei of a `max_fee` of 150,645. One try showed a `fee_paid` of 1 wei.

**Cause.** `MaxFee` took off only mined reverts, so each open try was signed with the whole limit. Its marker for "nothing left", 1, was then used as a share. Skips and update fees were outside the limit altogether.

**Fix,** from version 7.

- A try that is given up unmined keeps a part: half of what is left, or what it is already signed for. The ledger lowers its carrier's limit to match, and the next try gets the rest.
- An order leaves a stuck carrier only if the rest pays for a try at the market's price. Otherwise it keeps everything for bumps, and goes again as soon as the no-op is mined.
- If a reorg, a revision or the upgrade leaves more signed than the order can pay, the try that was given up gets a no-op.

**Options.**

| Option | Why not |
|---|---|
| Reserve only what is signed, and let both lanes bump | Each bump would change the other lane's limit, and the stuck one, which bumps most, would take it all. |
| Freeze the old carrier's price | A lane that only needs a higher tip would wait for its no-op, even under a generous limit. |
| End the order by the skip's try, as a revert does | It would show `included` until finality, with no `stopping`, and take no revision. |

Those were reasoned, and not built.

**A wrong guess.** A new test of recoveries failed here, and I took it for the test's fault. It showed that a guarded order ended `reverted` with two thirds of its `max_fee` left. Its price was read as its share over its own gas, though the share pays for the carrier's gas too. The price now comes from the carrier.

**Tests.** Those of `guard_budget_test.go`, and `TestAGuardedOrdersTriesShareItsMaxFee` in the simulation.

**Rerun.** The tester's script waits for a second carrier, which this order no longer gets. Changed to wait 5 s, it shows:

| `max_fee`, in base fees for its gas limit | Released | Now |
|---|---|---|
| 1.5 | 207%, two tries | 103%, one try |
| 8 | 78%, two tries | 65%, two tries |

The 3% is the guard's own gas. `max_fee` sets the price by the call's gas limit, and this call burnt all of that. The order pays 100%, and the rest is the carrier's `unshared_fee`, as before.

**Why no judge saw it.** They held each try against the limit, and never the sum. `auditBudgets` now adds up what all tries have cost and can cost, at every signature.

**Cost.** An order whose limit cannot pay for two tries waits in a stuck lane until its no-op is mined. In a lane without funds it waits until its carrier's time has passed in a final block.

**Open until version 8: the guard's own gas.** With a small gas limit it weighs more. A lone call that burnt its limit, after bumps up to its whole `max_fee`, cost its carrier 159% of that: `TestOpenBug231TheGuardsOwnGasStaysWithinTheMaxFee`.
The fix is to price a member by its limit and a lone carrier's overhead together. It was not built. By the gas rules, it would about double the `max_fee` that a small order needs, so orders that are signed today would wait until they expire.

## What a second tester found

An independent tester, a model, found three ways in which this fix lost a stop that the release traded.

| Case | Cause | Now |
|---|---|---|
| After a 3 s fee spike, a stop split its limit, and neither half could pay. It expired at a price that it could afford. | The next try was priced no higher than the first had offered, so an order left just when the market held its carrier. | It is priced by the market. `TestAnOrderKeepsItsWholeMaxFeeWhileTheMarketHoldsItsCarrier` failed before. |
| A short reorg took a skip back, and the stop still failed as `fee_limit`. | The failure was recorded before the skip was final. | Undone |
| Skips left too little, and the stop neither traded nor failed. | A revision dropped the reason, and the ledger's price for a try was below a lane's. | Undone |

Commit b72d6917 had counted skips and update fees against `max_fee`, and that half was undone.

## Skips, a second time

An order that is accepted from version 7 pays for its own skips. A mined skip lowers what its next try may offer, and a reorg gives that back. The ledger records no failure for it.
The leader ends the order as `fee_limit` only when all of these hold. Each answers one of the tester's cases.

- A lane has passed its check, and cannot price it. So the ledger's idea of a price plays no part, and a revision is judged afresh.
- It has no open try, so its skips are final.
- What is left is short even at the lowest price at which one of its skips was signed. So a later spike only makes it wait.
- That has lasted for an hour in which it was due, or for a minute if it cannot pay the chain's least price either. A revision, an election or an unanswered check begins the count anew.

I first left the last one out. An independent tester, a model, put a wick inside a spike of 20 s, and the stop failed with 79% of its `max_fee` left. Both judges had copied my rule, and took that end. They now look at the last hour's blocks.

| Option | Why not |
|---|---|
| Count a skip only once it is final | In Ethereum's 13 minutes, a stop could be skipped some twenty times for free. |
| End it on any such verdict, if its whole `max_fee` would have done | A spike into that band would end a stop that can pay a minute later. |
| Never end it | It would stay queued in a calm market, with no event to tell its client. |

Those were reasoned, and not built.

**Tests.** `TestOnlyItsOwnSkipsSpendAnOrdersMaxFee` was the expected failure. It now asks what the order may still spend, since the ledger ends nothing. `TestAStopPaysForItsSkipsFromItsMaxFee` asks for the end, and has a spike after a skip, one around it, and a revision before finality.
Both judges now take `fee_limit` for an unsigned order, if their own sum shows that it could not pay.
On real processes, a stop with twice the base fee for its gas met one wick after another. The release had paid 109% of its `max_fee` after ten skips, and went on. It now signs no more after four, at 44%, since the rest is short of its whole gas limit.

**Cost.** Wicks can use up a stop with a tight `max_fee`, or make it wait out a spike, where version 6 would have traded it. A try needs its whole gas limit covered, so that can be so even if the trade would have stayed within the limit.

**Open until version 8: update fees,** as `TestOpenBug231AnUpdateFeeComesOutOfTheMaxFee` shows. An oracle's fee can be several times a rollup's gas, so a limit that was sized for gas would never trade, and the API would have to refuse it.
A plain order pays that fee from its `value`, which is outside `max_fee` too.

The second tester also saw once that an order stayed queued for a minute after a no-op had freed its reserved part. That is not traced.

## Version 8: the guard's own gas and the update fee

A member is now priced as if it rode alone. Its `max_fee` must cover its gas limit and an `Overhead`: gas for the transaction, its calldata, the guard, its tickets, its conditions and its updates, and wei for the updates' values and a rollup's fees.
The lane works that out from the check, and the member and its seat keep it. So bumps, reserved parts and retries all use the same figure. An update fee that was paid counts as spent. The guard's own figures are in `internal/contracts/overhead.go` alone.

Only a key that is first accepted from version 8 counts it, by [bug 504's rule](bug-504-a-wick-uses-up-a-stop.md#whose-default-it-is). That answers the objection above, that saved orders would wait until they expire.
The API refuses a `max_fee` that is short of the least overhead at the chain's least price, and names the three parts. The leader drops that refusal for an older key, so its revisions still pass.

**Conditions are the hard part.** A record gives a member's whole use, and not its call's.

| Count for conditions | Verdict |
|---|---|
| Their allowances | Exact as a bound, but the default is up to a million gas each. A small stop would need ten times the limit. |
| What the member used beyond its gas limit | Usually nothing, so a call that burns its limit passes `max_fee` again. |
| All that the member used, or the allowances if they are less | Chosen. It counts the call twice unless conditions state `view_gas`. |

The first two were reasoned, and not built.

**On real processes,** a lone call was held while it was bumped, and then burnt its limit. Each was run once. *Covered* is `max_fee` over the last cap.

| Gas limit | Conditions | Gas used | Covered, version 7 | Cost | Covered now | Cost |
|---|---|---|---|---|---|---|
| 60,000 | none | 98,762 | 64,300 | 154% | 156,144 | 63% |
| 60,000 | one | 103,450 | 64,300 | 161% | 184,777 | 56% |
| 1,000,000 | none | 1,038,774 | 1,004,300 | 103% | 1,111,065 | 93% |
| 1,000,000 | one | 1,043,498 | 1,004,300 | 104% | 1,124,777 | 93% |

Update fees and a rollup's fees were not run on processes.

**Cost.** A small guarded order needs 2.4 to 2.9 times the `max_fee` to be signed at the same price. It pays no more than before. The tests that gave a guarded trade so many base fees for its gas limit now give as many for 2.5 times that.

**What is left.** A condition or an update can use far more on chain than in its check, up to its allowance. The order's share is still cut to its `max_fee`, and the rest is `unshared_fee`. `view_gas` closes that for conditions only where their allowances are below the member's use.
No-ops, and skips that others cause, stay outside the limit.

**Tests.** `TestAGuardedOrderCostsNoMoreThanItsMaxFee` takes the place of both expected failures. `auditWholeCost` and the audit's `checkWholeCost` hold a lone carrier's whole fee and its update fee against the limit. Both judges allow for the overhead before they object to an end for want of fees.
