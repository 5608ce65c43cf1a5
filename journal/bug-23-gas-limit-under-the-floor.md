# Bug 23: orders with too low a gas limit jammed every lane

**Found by** two independent testers, which were models.

**How it showed.** With `simulate: false` and a `gas_limit` of 23,000, one order a second kept all four lanes `stuck`, and about 100 of 150 urgent orders waited over 5 s. Four such orders with `rearm` did it again and again.

**Cause.** The API's minimum lacked EIP-7623's floor. Nodes refused the transaction, and the lane waited 25 s for a refusal that no bump could cure.

**Fix.** The API answers 400 to a limit under the floor. It does so after the key is looked up, since such orders were once accepted and their retries must still get 200.
The API cannot see appended bytes, a chain's own rules or orders saved earlier. So when nodes refuse a given limit, and the endpoints agree that it is too low, the lane signs the no-op at once.

**Tests.** `TestAGasLimitUnderTheCalldataFloorIsRefused`, which failed first, and `TestAGasLimitThatNodesRefuseDoesNotHoldItsLane`.

**On real processes.** 0 of 150 urgent orders waited over 5 s, the longest 0.1 s. Beside the four with `rearm`, others waited 12 ms at p99. Both controls passed. These runs reach only the API's refusal.

**Cost.** The floor is asked on chains that lack it too. Unused gas is not paid for there.
