# Bug 343: a line is late while pools keep losing its no-ops

**Fixed in the simulation.** An independent tester of [the wall clock](wall-clock.md), a model, saw it on real processes. An earlier one had seen 97 s with the clock before.

**How it shows.** Pools are emptied every 1.5 s, on a chain with 2 s blocks that is slow to include. A line behind a stuck call took 78 s.

**Cause.** The real run was not traced. In the simulation, miners take only what has been pooled for half a second, and the line is late. It is in time if the test itself repeats the no-ops twice a second. A lane did that only where blocks take over 5 s.

**Fix.** On quick blocks too, a lane repeats its no-ops twice a second, once a round of blocks has left out the first. That takes at most a sixteenth of a quota's credit.

**Test.** `TestALineIsClearedInTimeWhilePoolsKeepForgetting` failed first. The simulation's miners otherwise take a transaction as soon as it is pooled.

The tester's script is lost, and mine did not show the 78 s. It took 43 s before and 45 s after. One sound call lost its try before, and two after: a call that the pools keep losing looks stuck.
