# Bug 131: a stop that a wrong clock had dated skipped its trigger for hours

**Fixed** in version 6. A first attempt keeps its checked block's timestamp, and the minute ends when the head's is 58 s later. The stores' date still ends it too, since the chain's time stands still between blocks.
Counting blocks would need no new field, but is wrong wherever blocks come slower than the preset says.

**Found by** a model that traced seed 42002193 of the simulation ([bug 87](bug-87-model-chain-runs.md)), where a signature was dated ten days ahead. **Partly fixed.**

**How it showed.** A store started with its clock 2 h ahead, led before any majority had agreed on the time, and journaled a stop's first signature. The stop was not mined, and its trigger turned false.
It was still bumped and sent after 65 s, where the manual promises 60.

**Cause.** A leader that has heard no agreed time since it started dates entries by its own clock. A lane took a stop for fired until 60 s after that date.

**Fix.** A lane also counts the minute by its own monotonic clock, and believes no date that lies over 2 s ahead. No entry of the log changes.

**Cost.** While its date lies ahead, such a stop needs its trigger for every bump, as every stop already did while the time was disputed.

**Test.** `TestAMisdatedStopNeedsItsTriggerAfterAMinute` failed first in all three cases. My first version of it passed on the old code: it set a running leader's clock wrong, and that one goes on from the last agreed time.

On processes, built with `-tags faults`, a stop that was dated 2 h ahead was sent and confirmed 65 s after its signature, with its trigger false. With the fix, or with that clock 3 s behind, it waited for its trigger and then confirmed.

## What is left

**Not tried.** A lane's new holder has only the date. So once the true time has reached that, it takes the stop for fired for another minute. With a clock 20 s ahead that is 80 s in all.
With one 2 h ahead, the stop must have stayed open for 2 h, and its lane changed hands just then. `TestOpenBug131AMisdatedStopNeedsItsTriggerUnderAHolderThatCannotTell` is expected to fail.
The journal would have to mark a date as a guess, which changes its format. Dating by the last agreed time instead would cost stops their minute after any restart of all stores.
