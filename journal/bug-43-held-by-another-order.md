# Bug 43: a signed order is lost through another order (open)

**Found** in earlier soak runs, as [soak.md](soak.md) tells.

**Through its tag.** A reorg undoes two calls of one tag, in two lanes. The second's precondition needs the first, whose lane is stuck. The second may not be sent, blocks its own lane for 25 s, and fails as `unincludable`.
`TestOpenBug43AStuckLaneFailsNoOrderOfAnotherThroughItsTag` shows it.

**Behind a stop.** A reorg removes the block on which a signed stop fired. The stop is not sent again, and holds its lane for up to 25 s. A later call's appended price grows old meanwhile.
`TestOpenBug43AFreshPriceDoesNotAgeBehindAStopWhoseTriggerWasUndone` shows it.

**No fix has been tried.** In the first case the lane has three choices: send a call whose check is false, hold the nonce, or give the call up. Holding it is bounded by the 60 s promise, so a longer wait would only move the limit.
A fix must keep the two calls in one lane when they are signed, as `exclusive` does. In the second case the choice is between the stop, whose trigger may come back, and the call behind it.
A no-op at once for such a stop, when a call with `append` is behind it, would lose the one to save the other. With `rearm`, the lost order has a successor in both cases.
