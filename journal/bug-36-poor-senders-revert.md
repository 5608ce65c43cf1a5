# Bug 36: low balances failed sound orders as `simulation_reverted`

**Found by** an independent tester, a model.

**How it showed.** Each signer could pay for 600,000 gas. Three of three orders that needed 950,000 in an inner call failed, and the same call confirmed after a top-up.

**Cause.** A node gives an estimate that names a price only the gas that the balance pays for. The inner call ran out, and the outer one reverted. The cross-check asked from addresses that were as poor.

**The fix.** The sender's balance is read in the estimate's own request. A revert is asked again without a price if the balance pays for under 16.7 million gas, and always in a cross-check.
If it then passes, the revert stands only if the balance covers that estimate and a quarter: the contract must be refusing the price itself. Otherwise the order waits for funds.

Dropping the price after every revert would have been simpler, but would sign calls that refuse a high gas price.

**Test.** `TestAPoorSendersEstimateIsNoRevert` failed before the fix on go-ethereum and the simulator. The tester's case passes on the simulator and on anvil, and so does its control.

**Cost.** One more call for each sender in a request with estimates, and a second round trip for a poor sender's revert.
