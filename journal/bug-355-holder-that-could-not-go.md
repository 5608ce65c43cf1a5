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

## An order without a `gas_limit`

One whose `max_fee` covered 21,000 gas but not its call still held its row. While it holds up others, the same periodic cross-check now estimates its own call, and signs nothing.
The lowest endpoint's estimate counts, with its margin, and for a minute. That is the third case of the test above, and was the expected failure. It costs up to two estimates in each of those cross-checks.

## What is left

An order whose precondition or call would fail now still holds its row, as `TestOpenBug355AnOrderWhosePreconditionIsFalseHoldsNoOther` shows. So does one that will be given all of `max_gas`, and cannot pay for that.
Left to try: let a failed cross-check take it out of the row. That needs the block to show the orders that it follows, or a sound order would lose its turn to an endpoint that lags.
