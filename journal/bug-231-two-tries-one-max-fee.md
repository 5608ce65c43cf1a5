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

**Still open: the guard's own gas.** With a small gas limit it weighs more. A lone call that burnt its limit, after bumps up to its whole `max_fee`, cost its carrier 159% of that: `TestOpenBug231TheGuardsOwnGasStaysWithinTheMaxFee`.
The fix is to price a member by its limit and a lone carrier's overhead together. It was not built. By the gas rules, it would about double the `max_fee` that a small order needs, so orders that are signed today would wait until they expire.

## What a second tester found

An independent tester, a model, found three ways in which this fix lost a stop that the release traded.

| Case | Cause | Now |
|---|---|---|
| After a 3 s fee spike, a stop split its limit, and neither half could pay. It expired at a price that it could afford. | The next try was priced no higher than the first had offered, so an order left just when the market held its carrier. | It is priced by the market. `TestAnOrderKeepsItsWholeMaxFeeWhileTheMarketHoldsItsCarrier` failed before. |
| A short reorg took a skip back, and the stop still failed as `fee_limit`. | The failure was recorded before the skip was final. | Undone |
| Skips left too little, and the stop neither traded nor failed. | A revision dropped the reason, and the ledger's price for a try was below a lane's. | Undone |

**Still open: skips and update fees.** Commit b72d6917 counted them against `max_fee`. That half is undone, since a lost stop is worse than a fee that the manual states. The two judges' excuses for such an end went with it. `TestOpenBug231ItsOwnSkipsSpendAnOrdersMaxFee` and `TestOpenBug231AnUpdateFeeComesOutOfTheMaxFee` show the bug. The tester's three cases now pass on real processes.
The next attempt should end an order only by final skips, and on the verdict of the lane that cannot price it.

The tester also saw once that an order stayed queued for a minute after a no-op had freed its reserved part. That is not traced.
