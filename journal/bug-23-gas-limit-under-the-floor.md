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
`TestOnlyAGasLimitUnderTheFloorGetsItsNoopAtOnce` and `TestAfterARefusedGasLimitNoneAsLowIsSigned` failed first.

**The first version (ce1eb33) was wrong.** It gave the no-op at once whenever endpoints agreed that the limit was too low. That passed the case above on real processes, before the API refused such orders.
An independent tester, a model, then raised every transaction's cost for 5 s, and lost 4 of 4 sound orders. None is lost now. The jam itself was not run again on real processes against the second version, since the API now refuses its orders.

**On rollups.** A limit over the floor that a rollup refused still held each lane once for 25 s, and again after a takeover. On Arbitrum, and on any chain without a preset, every unsimulated limit is now tried before it is signed.
`TestAGasLimitThatARollupRefusesHoldsNoLane` failed first. On real processes, on Arbitrum's model, a sound order behind such an order waited 33 s before and 0.1 s after, and the control passed. No real rollup node was asked.
It costs each order with `simulate: false` one call on those chains. A charge that rises between the check and the send is an obstacle like any other, and gets its 25 s.
