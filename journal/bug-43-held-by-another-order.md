# Bug 43: a signed order is lost through another order

**Found** in earlier soak runs, as [soak.md](soak.md) tells. **Fixed** in version 6, by [tries](tries.md#a-new-try-alone-did-not-mend-bug-43). The rest of this page is from before that.

**Through its tag.** A reorg undoes two calls of one tag, in two lanes. The second's precondition needs the first, whose lane is stuck. The second may not be sent, blocks its own lane for 25 s, and fails as `unincludable`.

**Behind a stop.** A reorg removes the block on which a signed stop fired. The stop is not sent again, and holds its lane for up to 25 s. A later call's appended price grows old meanwhile.

## The usual case of the first was a race

A lane that one call blocks is cleared after 25 s, and the second call was given up after the same 25 s, just before its first was mined. It now waits 40 s (`slot/overdue.go`).
A call with appended bytes does not, since those only grow older. With 12 s blocks the promise has no block to spare for it.

`TestACallOutlastsTheClearingOfTheLaneThatItsTagWaitsFor` failed first. On real processes the second call failed after 27.5 s before, and confirms after 27.7 s now. Without the blocking call it took 2.5 s.
The open test's pause went from 35 s to 50 s, so that it still shows what is left.

**Cost.** Such a call holds its lane for 15 s more if the other lane stays stuck.

## An attempt at the second

Commit c2554ad5 gives such a stop its no-op early when a call with appended bytes is behind it. With 5 s of grace the call was mined within the test's 6 s. On real processes, with a price that is good for 5 s:

| The stop waits | Its trigger stays false | Its trigger is back after 1.2 s |
|---|---|---|
| 25 s, as today | Both are lost. The call fails as `simulation_reverted`, so `rearm` gives it a successor. | Both confirm. |
| 5 s | Both are lost. The call is mined late and ends `reverted`, with no successor. | Not run |
| Not at all | The call confirms. | **The stop is lost.** |

A reorg usually mines the price's transaction again, so the last column is the common case. The lane knows neither whether the trigger will return nor how long the price is good, so any wait loses one of the two cases. I took it out again.
A stop whose own appended price has aged no longer waits: that was [bug 112](bug-112-aged-trigger.md).

## An aged price behind an earlier call of its tag

A call whose own price has aged also waits for an earlier call of its tag. On real processes it held its lane for 25.1 s, against 2.9 s under another tag. It then failed with the right reason, and its successor confirmed.
That is within the promise, and I left it. A check with a fresh price would show that the old one is refused, but not that the earlier call, which may store a newer price, would not mend that.

## What is left

| Part | | Test, expected to fail |
|---|---|---|
| The first call's lane stays stuck for over 40 s, or 25 s with 12 s blocks or `append` | **No fix is possible.** The second call's nonce must be used within 60 s, and a pause has no bound. So its lane must send a call whose check is false, break the 60 s, or end the order. Keeping both in one lane avoids the case, as `exclusive` does, but cannot where they name different signers. | `TestOpenBug43AStuckLaneFailsNoOrderOfAnotherThroughItsTag` |
| A price ages behind a stop that is not sent again | **Tried and failed,** in c2554ad5, as above. A new price at the same nonce would be a second call. | `TestOpenBug43AFreshPriceDoesNotAgeBehindAStopWhoseTriggerWasUndone` |

The simulation's seed 8067, with `-full 1 -slow 0.4`, had such a call cleared with a no-op ahead of it, 32 s after its signature and long before its turn. Before its turn it now waits 40 s on any chain:
`TestACallThatWaitsForItsTagIsNotClearedEarlyOnSlowBlocks`.
