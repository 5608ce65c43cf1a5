# Bug 23: orders with too low a gas limit jammed every lane

**Found by** two independent testers, which were models.

**How it showed.** With `simulate: false` and a `gas_limit` of 23,000, one order a second kept all four lanes `stuck`, and about 100 of 150 urgent orders waited over 5 s. Four such orders with `rearm` did it again and again.

**Cause.** The API's minimum lacked EIP-7623's floor. Nodes refused the transaction, and the lane waited 25 s for a refusal that no bump could cure.

**The fix in the API.** It answers 400 to a limit under the floor, after the key is looked up, since such orders were once accepted and their retries must still get 200.

**Test.** `TestAGasLimitUnderTheCalldataFloorIsRefused`, which failed first.

**On real processes.** 0 of 150 urgent orders waited over 5 s, the longest 0.1 s. Beside the four with `rearm`, others waited 12 ms at p99. Both controls passed. These runs reach only the API's refusal.

**Cost.** The floor is asked on chains that lack it too. Unused gas is not paid for there.

**The fix in the lane.** Appended bytes, a rollup's charge for data, and orders saved earlier can still give a limit that nodes refuse. After such a refusal the lane asks the endpoints to run the same data and limit against an
address with no code. If they agree that even that runs out of gas, no bump could help, and the call gets its no-op at once. One node's refusal is not enough, since a wrong node would then end sound orders.
`TestAGasLimitThatNodesRefuseDoesNotHoldItsLane` failed first. On real processes, before the API refused them, 30 such orders were accepted and none of another team's 150 urgent orders waited; the control passed too.
Each such order still costs a no-op, and so does each successor under `rearm`. The case with `rearm` was not run against the lane's fix alone. A limit that nodes refuse as too high still gets the usual 25 s, since a block's limit may rise.
