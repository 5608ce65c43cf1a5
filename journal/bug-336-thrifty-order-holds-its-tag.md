# Bug 336: an order that its own limits kept out held its tag

**Found** by an independent tester, a model. An exclusive order held up its tag's stop until it expired, if its `max_fee` did not cover the L1 fee or all of `max_gas`, or if no block could hold its `gas_limit`.

**Cause.** A verdict's `Needs` said two things: that the cause is the order's own, and at which price to wake it. These three have no such price, so they looked like an outage, through which an order keeps its turn.

**Fix.** They now carry `NoKnownPrice`. The order leaves its row, is checked as often as before, and shows `fees` if it has a `max_fee`. A leader of version 6 also takes that value for a cause of the order's own.

**Test.** `TestAnExclusiveOrderThatNoBlockHoldsIsPassed` fails without the fix. On real processes, the stop confirms within about 2 s in each of the tester's three cases.

**Why no judge saw it.** The seeds draw none of the three. [The judge of waits](every-wait-ends.md) draws only a `max_fee` that is short of the gas.

**Cost.** While gas trials fail, later orders can pass one whose `max_fee` does not cover `max_gas`.
