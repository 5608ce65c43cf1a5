# Bug 231: two open tries spent 174% of `max_fee`

**Found by** an independent tester, a model, in a run of random batches and then with a script.

**How it showed.** A guarded order left a slow carrier for a second. Both were mined, and its call reverted in each. The chain took 261,869 gwei of a `max_fee` of 150,645. One try showed a `fee_paid` of 1 wei.

**Cause.** `MaxFee` took off only mined reverts, so each open try was signed with the whole limit. Its marker for "nothing left", 1, was then used as a share. Skips and update fees were outside the limit altogether.

**Fix,** from version 7.

- A try that is given up unmined keeps a part: half of what is left, or what it is already signed for. The ledger lowers its carrier's limit to match, and the next try gets the rest.
- An order leaves a stuck carrier only if the rest pays for a try at the market's price. Otherwise it keeps everything for bumps, and goes again as soon as the no-op is mined.
- If a reorg, a revision or the upgrade leaves more signed than the order can pay, the try that was given up gets a no-op.
- An order's own skips and update fees count. One that they leave too little stops as `fee_limit`, and a revision can still save it until that is final. An order from before version 7 keeps its free skips, since its client chose the limit by the old rule.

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

**Cost.** An order whose limit cannot pay for two tries waits in a stuck lane until its no-op is mined. In a lane without funds it waits until its carrier's time has passed in a final block. A stop with a tight limit can now fail after a few skips.

**Still open: the guard's own gas.** With a small gas limit it weighs more. A lone call that burnt its limit, after bumps up to its whole `max_fee`, cost its carrier 159% of that: `TestOpenBug231TheGuardsOwnGasStaysWithinTheMaxFee`.
The fix is to price a member by its limit and a lone carrier's overhead together. It was not built. By the gas rules, it would about double the `max_fee` that a small order needs, so orders that are signed today would wait until they expire.
