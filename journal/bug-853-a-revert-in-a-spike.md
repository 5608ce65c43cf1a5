# Bug 853: one revert in a fee spike ended a stop

**Found by** an independent tester, a model.

**How it showed.** A stop was signed at nine times the usual base fee, and reverted on chain. It failed as `reverted`, with three tries and 84% of its `max_fee` left. The spike ended seconds later.

**Cause.** The ledger gave another try only if what was left covered the gas limit at an eighth over the revert's price. That had been [the fix for a stop that waited for ever](tries.md). Since version 8 every stop has further tries by default, and stops revert in cascades, when fees are high.

**Fix,** for tries that are signed from version 9. The ledger asks only that what is left covers the gas at some price, since it cannot tell a spike from a new level.
The leader ends the wait, by [the rule that skips already had](bug-231-two-tries-one-max-fee.md#skips-a-second-time). The order fails as `fee_limit` after an hour in which it was due and could not pay, or after a minute if it cannot pay the chain's least price.

| Option | Why not |
|---|---|
| Price the next try at a fixed part of the revert's price | Any part is too large for some spike. |
| Keep a usual price in the ledger | It would be a second guess beside the lanes', and a change of format. |

Those were reasoned, and not built.

**Cost.** An order whose revert has truly used up its `max_fee` is told so up to an hour later, and as `fee_limit`. A stop is told only once it is due again.

**Tests.** `TestAStopThatRevertsInASpikeWaitsForALowerPrice` and `TestAStopThatARevertHasLeftShortEndsIfNoLowerPriceComes`. Both judges had copied the eighth. They now object to `reverted` where any price would have fitted, and take `fee_limit` after a revert as they do after a skip.
