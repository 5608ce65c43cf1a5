# Bug 23: orders with too low a gas limit jammed every lane

**Found by** two independent testers, which were models.

**How it showed.** With `simulate: false` and a `gas_limit` of 23,000, one order a second kept all four lanes `stuck`, and about 100 of 150 urgent orders waited over 5 s. Four such orders with `rearm` did it again and again.

**Cause.** The API's minimum lacked EIP-7623's floor. Nodes refused the transaction, and the lane waited 25 s for a refusal that no bump could cure.

**The fix in the API.** It answers 400 to a limit under the floor, after the key is looked up, since such orders were once accepted and their retries must still get 200.

**Test.** `TestAGasLimitUnderTheCalldataFloorIsRefused`, which failed first.

**On real processes.** 0 of 150 urgent orders waited over 5 s, the longest 0.1 s. Beside the four with `rearm`, others waited 12 ms at p99. Both controls passed. These runs reach only the API's refusal.

**Cost.** The floor is asked on chains that lack it too. Unused gas is not paid for there.

**The fix in the lane.** Appended bytes, a rollup's charge for data, and orders saved earlier can still give a limit that nodes refuse. If a node refuses one that is under the floor, the call gets its no-op at once.
Any other keeps its 25 s, since a rollup's charge may fall. But for ten minutes the lane then runs each limit that it would not simulate against an address with no code, and an order that cannot even pay for that waits unsigned.
`TestOnlyAGasLimitUnderTheFloorGetsItsNoopAtOnce` and `TestAfterARefusedGasLimitNoneAsLowIsSigned` failed first. On a rollup such orders can still hold each lane once for 25 s, and again after a takeover.

**The first version (ce1eb33) was wrong.** It gave the no-op at once whenever endpoints agreed that the limit was too low. That passed the case above on real processes, before the API refused such orders.
An independent tester, a model, then raised every transaction's cost for 5 s, and lost 4 of 4 sound orders. None is lost now. The jam itself was not run again on real processes against the second version, since the API now refuses its orders.

**Still open.** `TestOpenBug23AGasLimitThatARollupRefusesHoldsNoLane` is expected to fail. A limit over the floor that a rollup refuses holds its lane for 26 s. Trying every unsimulated limit before signing would prevent it, for one more call each. There was no time to try that.
