# Bug 323: a move off the guard took 21,000 gas from an open order's call

**Found** by an independent tester, a model, with no fault. A `gas_limit` of 65,000 was enough under the guard. After the move, a timed order failed as out of gas, and a stop rested for ever.

**Cause.** Under the guard the limit is the call's. In a plain try it is the whole transaction's.

**Fix.** A plain try of an order that was accepted for the guard adds the transaction's own gas, up to `max_gas`. That holds for an allow entry's limit too.

**Test.** `TestAGasLimitLeavesItsCallAsMuchOffTheGuard` failed before. The tester's case passes on real processes.

**Why no judge saw it.** The stories of moves gave no tight limit.

**Cost.** Such an order's `max_fee` is spread over more gas, so it allows a lower price.

**A wrong guess.** I first priced each byte at its dearest, since unused gas is not paid for. A second tester, a model, showed that this tripled the limit of a stop with 4 KB of zeros, and so priced it out. The gas is now exact, and so is the simulation's judge of it.

**Still open.** That tester also revised the stop after the move. A revision takes the present route's meaning, so its limit is the whole transaction's again: `TestOpenBug323AStopKeepsItsGasIfItIsRevisedOffTheGuard`. The likeliest fix is for a revision with an unchanged `gas_limit` to keep its meaning, which needs a field of its own. It is not built.
