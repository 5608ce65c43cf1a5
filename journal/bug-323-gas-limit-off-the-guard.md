# Bug 323: a move off the guard took 21,000 gas from an open order's call

**Found** by an independent tester, a model, with no fault. A `gas_limit` of 65,000 was enough under the guard. After the move, a timed order failed as out of gas, and a stop rested for ever.

**Cause.** Under the guard the limit is the call's. In a plain try it is the whole transaction's.

**Fix.** A plain try of an order that was accepted for the guard adds the transaction's own gas, up to `max_gas`. That holds for an allow entry's limit too.

**Test.** `TestAGasLimitLeavesItsCallAsMuchOffTheGuard` failed before. The tester's case passes on real processes.

**Why no judge saw it.** The stories of moves gave no tight limit.

**Cost.** Such an order's `max_fee` is spread over more gas, so it allows a lower price.

**A wrong guess.** I first priced each byte at its dearest, since unused gas is not paid for. A second tester, a model, showed that this tripled the limit of a stop with 4 KB of zeros, and so priced it out. The gas is now exact, and so is the simulation's judge of it.

## A revision after the move

That tester also revised the stop after the move. A revision took the present route's meaning, so its limit was the whole transaction's again, and the stop never traded.

**Fix.** From version 7 the ledger marks such a revision as `LeftGuard`, and later ones inherit that. One that names a signer or another contract does not, since its client has chosen the route.
It holds even if the limit changes. A client that computes it afresh for each revision knows no more of the move than one that repeats it.
I first put the mark in the spec. That took every spec from 320 bytes of memory to 352, which a test of the ledger's bounds caught, so it is in the order.

**Test.** `TestAStopKeepsItsGasIfItIsRevisedOffTheGuard` was the expected failure. It now also has a second revision with another limit, repeats of both, and one that names a signer.

**Cost.** One byte in each saved order. A client that adds the transaction's gas itself gets it twice, which lowers the price that its `max_fee` allows. At version 6 a revision still takes the present route's meaning.
