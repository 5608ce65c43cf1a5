# Bug 43: a signed order is lost through another order (open)

**Found** in earlier soak runs, as [soak.md](soak.md) tells.

**Through its tag.** A reorg undoes two calls of one tag, in two lanes. The second's precondition needs the first, whose lane is stuck. The second may not be sent, blocks its own lane for 25 s, and fails as `unincludable`.
`TestOpenBug43AStuckLaneFailsNoOrderOfAnotherThroughItsTag` shows it.

**Behind a stop.** A reorg removes the block on which a signed stop fired. The stop is not sent again, and holds its lane for up to 25 s. A later call's appended price grows old meanwhile.
`TestOpenBug43AFreshPriceDoesNotAgeBehindAStopWhoseTriggerWasUndone` shows it.

## No rule saves the first

The second call's nonce must be used within 60 s, by that call or by its no-op. Its check is false for as long as the other lane is stuck, and a pause has no bound. So the lane must send a call whose check is false, break the 60 s, or end the order.
A longer wait only moves the limit. Keeping the two calls in one lane avoids the case, as `exclusive` does, but cannot where they name different signers.

## An attempt at the second

Commit c2554ad5 gives such a stop its no-op early when a call with appended bytes is behind it. With 5 s of grace the call was mined within the test's 6 s. On real processes, with a price that is good for 5 s:

| The stop waits | Its trigger stays false | Its trigger is back after 1.2 s |
|---|---|---|
| 25 s, as today | Both are lost. The call fails as `simulation_reverted`, so `rearm` gives it a successor. | Both confirm. |
| 5 s | Both are lost. The call is mined late and ends `reverted`, with no successor. | Not run |
| Not at all | The call confirms. | **The stop is lost.** |

A reorg usually mines the price's transaction again, so the last column is the common case. The lane knows neither whether the trigger will return nor how long the price is good, so any wait loses one of the two cases. I took it out again.
A stop whose own appended price has aged no longer waits: that was [bug 112](bug-112-aged-trigger.md).
