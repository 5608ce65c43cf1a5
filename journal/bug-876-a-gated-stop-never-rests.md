# Bug 876: a stop that a precondition blocked never rested again

**Found by** two independent testers, both models.

**How it showed.** Twenty stops were blocked by a false precondition, and their trigger was then false for 30 s. `status` still counted them, and their stories gave the whole time to `failing_check`. No trade was lost.

**Cause.** At [a gate](blocked-stops.md) only that one call is read. Nothing read the trigger.

**Fix.** Such a stop also has an *exit*: a second gate, on the opposite of its trigger. When that opens, the stop counts as unfired, and rests 10 s later. It keeps its first gate meanwhile, and its exit turns round, so a price that hovers costs no sift.
An exit adds no weight to its call. So it takes no other's place among the 512 that are read at each block, and in a large book is read in the slow round.
A reading now opens at most 4,096 gates at a time, and the next step goes on.

| Option | Why not |
|---|---|
| Sift such stops in the slow round | In a book of closed positions, that doubles the round for the stops that revert. |
| Move the stop to its trigger's gate | Each crossing of the price, or each turn of a wrong endpoint, would have them all sifted. |

Those were reasoned, and not built.

**Cost.** A second entry in the tree of gates for each such stop, and a read of each distinct trigger in the slow round.
A stop whose trigger the lens cannot read at all still does not rest. It gets checks instead.

**Tests.** `TestAStopAtTheGateOfAPreconditionRestsOnceItsTriggerHasLongBeenFalse`, and in the simulation `TestAStopThatAPreconditionBlocksRestsOnceItsTriggerIsLongFalse`.
