# Bug 53: a tag's exclusive orders ran out of order, or starved

**Found** by three independent testers, which were models.

**How it showed.**

- Beside an endpoint that was a block behind, most of a tag's orders ran after a younger one.
- An urgent order that named another signer was passed by every later one, until it expired.
- After a wick, 39 stops with false triggers kept the turn among themselves, and the stop-loss waited for finality.
- A first waiter that needed finality held the urgent order behind it.
- An order with `after` slept through its prerequisite's finality.

**Cause.** A group had no line. Whichever ticket was awake took the turn, and eight places passed it on by hand.

**Fix.** One rule, in `schedule/groups.go`: a group's due orders stand in a row by priority and age, and only the first may go. A ticket's state alone says whether it is in the row, and one function
wakes the next when the first leaves. The calls that passed the turn are gone. An order keeps its place through checks without a verdict, for 5 s and two blocks. An exclusive stop whose check fails rests like any other.

Two of the cases pull against each other: an order that waits for finality must not be passed, and must not hold a stop-loss. So it holds the later orders, except urgent ones and stops of no lower priority.
A steady stream of those can still keep it waiting, and the manual says so.

**Tests.** These fail without the fix: `TestExclusiveOrdersRunOldestFirstBesideAnEndpointThatLags`, `TestLaterExclusiveOrdersDoNotPassOneThatWaitsForFinality`,
`TestAnExclusiveStopWhoseTriggerIsFalseAgainRestsBeforeItsTagIsFinal`, `TestAStopDoesNotWaitForTheFinalityThatAnotherExclusiveOrderNeeds` and `TestAnExclusiveOrderWithAfterGoesOnceItsPrerequisiteIsFinal`.

**Cost.** Plain exclusive orders now wait behind one that names another address, for up to one finality. One whose check cannot be read delays its tag once, by 5 s and two blocks.

**On real processes** each of the testers' cases passes, and so does its control.

**A case that the fix missed.** An independent tester, a model, named a paused lane in one exclusive order. It held the row until each finality, so its tag ran one order for each.
Such an order now waits for its lane, outside the row. `TestAnExclusiveOrderThatNamesAPausedLaneDoesNotHoldItsTag` fails without that. On real processes the 8 later orders went one in each block, not one in 12 s.
If the lane was paused while the order already waited for finality, nothing looked at it again. The leader now does so once a second (`schedule/named.go`), as `TestAnExclusiveOrderWhoseLaneIsPausedWhileItWaitsForFinalityLetsItsTagGo` shows.

**A stall of the signers.** An independent tester, a model, stopped both for 2 s, and up to 6 of 36 orders ran before an older one. After two late batches an order was quarantined as slow, which took it out of its row.
It now keeps its turn for the same 5 s and two blocks as with any check that gives no verdict. `TestAnExclusiveOrderKeepsItsTurnThroughAFewLateBatches` fails without that. On real processes 0 of 36 ran out of order.

**Starving behind urgent orders.** An order that names another address needs a whole finality in which nothing of its tag is signed. So either it waits for ever, or some urgent order waits once.
After it has been passed for two finalities it now stands among the urgent ones, and they wait. Stops still pass it, and so do urgent orders that might expire meanwhile.
`TestUrgentExclusiveOrdersDoNotStarveOneThatWaitsForFinality` and `TestAnOverdueExclusiveOrderHoldsNoStopAndNoOrderThatWouldExpire` fail without the fix.
On real processes, beside an urgent order each second, it was signed after 13 s, where it was unsigned after 40 s. The paused lane let its tag go too.
The cost is that such urgent orders wait for one finality. A new leader counts the two finalities afresh.

**A lane that changes hands.** A record of an independent tester, a model, suggested that younger orders pass one that names its signer. They did, whenever its lane took no orders for a moment while another did, as when its holder pauses:
the rule for paused lanes covered any. Such an order now keeps its turn for 5 s and two blocks, unless an operator has stopped the lane. Stops and urgent orders pass it meanwhile, unless it is one itself.
The paused holder in `TestAnExclusiveOrderKeepsItsTurnWhileTheLaneThatItNamesChangesHands` failed first. My first two guesses, an election and a dead holder, showed nothing, since the lane is back within milliseconds.
On real processes an executor was stopped as 8 such pairs fell due: 3 ran out of order before, and none now.

For a while that also held them behind a lane that was stuck or had no funds, which no new holder mends. An independent tester, a model, saw a stop wait 5.4 s in place of 0.5 s, and urgent orders with 4 s to live expire.
They now pass such a lane's order at once, which may then wait for finality. `TestAnUrgentOrderPassesOneThatNamesALaneWithoutFunds` failed before.

The same record had `low` orders wait for 164 s. That was not looked into, as the record is gone. They wait by design while any other order is ready, or the fee is lifted.

## What is left

**Stops, or short-lived urgent orders, that come more often than finality takes keep it waiting. No fix is possible** that keeps both promises. `TestOpenBug53ExclusiveStopsDoNotStarveOneThatWaitsForFinality` shows it.

1. An exclusive order must run after the one before it in every history. Only a later nonce of the same address is sure to, so the tag can change its address only when all its orders are final.
2. So the named order can be signed only after a whole finality in which nothing of its tag is signed.
3. If stops come more often than that, one falls due in every such span. Either it waits for the rest of the span, up to 13 minutes on Ethereum, or the span begins again.

The stop is preferred. A client that wants the other choice gives the named order a higher priority than the stops, and one that names the same address in all of a tag's orders never meets it.

## From version 6

What is left is a limit of any sender, and stands in the [guarantees](../docs/guarantees.md#what-no-sender-can-do).

- `TestOpenBug53ExclusiveStopsDoNotStarveOneThatWaitsForFinality` became `TestAnExclusiveOrderThatNamesAnotherAddressGoesOnceStopsCease`, which asks for what is stated.

## Open again

Stating a fault in the manual does not fix it. So the expected failure is back, and the bug is a known issue again. See [the judges without their excuses](judges-without-excuses.md#tests-that-came-back).

## Tried and undone: a named stop holds later stops

The named order may be a stop itself, and then no deadline ends its wait. In commit d264a28c, later stops of its priority waited with it once it had been passed for two finalities. I expected each to wait for at most one more.
An independent tester, a model, added an urgent order every 2 s. Those still passed, and began the finality anew for all. The tag's stop-loss was unsigned after 30 s, where it had taken 0.16 s.

That is worse than the bug, so it was undone. `TestAStopLossDoesNotWaitWithAStopThatNamesAnotherAddress` keeps the case.
Releasing the held stops at each such pass was not built. The named stop would still starve, and a stop-loss could still wait for a finality.

## Is there no fix?

A reviewer had argued that there is none. A second reader, a model, tried to break that. **It holds,** as the three steps above give it.
A chain orders two transactions in every history only if they have one sender, so a change of address needs a whole finality with nothing of the tag signed. Moving the stops to the named address is such a change too.
So one of the manual's two promises must give: that a stop follows a success at once, or that an order ends. Only a contract can tie two senders' calls, which is what the guard does.
