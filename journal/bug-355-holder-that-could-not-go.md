# Bug 355: an order that could not go held its tag for a finality

**Fixed.** Found by [the judge of waits](every-wait-ends.md), in 16 of its first 800 seeds. Sound exclusive orders, stops among them, waited behind one that needed a finality to change its address or route. That one's `max_fee` was too low, or its trigger was false again.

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

## An order whose check would fail

One whose precondition or call would fail still held its row, since the cross-check left those out. It is now the whole check, at the followed block or a later one, which has the orders that it follows.
A second confirmed failure in a row takes the order out of its row for 10 s, and ends nothing. A finding is dropped if another of the tag has been signed since, or if only its sender is at fault.
The same cross-check runs a call with all the gas, if it has a `max_fee` and no `gas_limit`. That shows whether it can have a gas trial, or must pay for all of `max_gas`.

**Cost.** Every order that holds up others is now cross-checked, and not only stops and those with a `max_fee`. The bound of 16 in each period stays. An order whose condition is false in two of them loses its turn, as it would in an ordinary check.

**Tests.** `TestAnOrderWhoseCheckWouldFailHoldsNoOtherAndDoesNotEndForIt` was the expected failure, and now also has an election and a holder's end. `TestAnOrderThatCanHaveNoGasTrialIsMeasuredAtAllTheGas` is the lane's.

## That fix cost sound orders their turns

An independent tester, a model, found both on real processes. A holder is read all through a finality, so any brief fault met one of its cross-checks.

| Fault | What happened | Now |
|---|---|---|
| A reorg dropped the order before it, and a lane saw that before the leader did. | Its precondition was false there. A younger order passed it, and it then failed for good, in 7 of 8 tags. | One failure is not enough. A reorg of its tag voids the earlier one, and calls back a holder that has left. |
| One endpoint erred on `eth_simulateV1` for 2.5 s. | It was measured at `max_gas`, and priced out of its row. | A lack of trials counts once a lane's measures have shown it for 30 s. |

`TestAHolderLeavesItsRowOnlyForFailuresInARowThatNoReorgExplains` shows the first, and the lane's test above the second.
