# Bug 355: an order that could not go held its tag for a finality

**Partly open.** Found by [the judge of waits](every-wait-ends.md), in 16 of its first 800 seeds. Sound exclusive orders, stops among them, waited behind one that needed a finality to change its address or route. That one's `max_fee` was too low, or its trigger was false again.

**Cause.** An order that waits for finality keeps its place, and has no check meanwhile. So its own reasons to wait showed only afterwards.

**Fix,** in `schedule/holding.go`. One whose `max_fee` is short of its own `gas_limit`, or else of 21,000 gas, leaves the row, and looks again each second.
A stop that holds up others has its trigger cross-checked every 2 s, or every block if that is longer, and rests if it is false.

**Test.** `TestAnOrderThatCouldNotGoAnywayDoesNotHoldItsTagUntilFinality` fails without the fix. It was not tried on real processes.

**Cost.** At most 16 such cross-checks in each period on a chain, from spare quota. An order whose precondition or call would fail still holds its row until its check.

## A guess that was undone

At first an order without a `gas_limit` was judged by the gas of the chain's other orders, and all 16 seeds passed. An independent tester, a model, put a small call among large ones. It lost its turn despite an ample `max_fee`, was passed by 20 younger orders, and expired.
Only an order's own terms now count. `TestAnOrderIsNotPricedOutOfItsTurnByOtherOrdersGas` failed before.

## What is left

An order without a `gas_limit`, whose `max_fee` covers 21,000 gas but not its call, holds its row for a finality. `TestOpenBug355AnOrderWithNoGasLimitAndTooLowAMaxFeeHoldsNoOther` shows it, and so does a long run of `TestEveryWaitEnds`.
Left to try: a whole check of the row's first order, with its gas and price, that signs nothing.
