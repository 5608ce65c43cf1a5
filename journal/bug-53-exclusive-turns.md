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
If the lane is paused while the order already waits for finality, it still holds the row for that one finality.

**Still open.** `TestOpenBug53UrgentExclusiveOrdersDoNotStarveOneThatWaitsForFinality` is expected to fail. With an urgent exclusive order in each block, one that names another address is still queued after 240 blocks. Letting it go would hold the urgent ones for a finality, so no fix was tried.
