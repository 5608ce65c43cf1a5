# Bug 343: a line is late while pools keep losing its no-ops

**Open.** An independent tester of [the wall clock](wall-clock.md), a model, saw it on real processes. An earlier one had seen 97 s with the clock before.

**How it shows.** Pools are emptied every 1.5 s, on a chain with 2 s blocks that is slow to include. A line behind a stuck call took 78 s.

**Cause.** The real run was not traced. In the simulation, miners take only what has been pooled for half a second, and the line is late. It is in time if the test itself repeats the no-ops twice a second. A lane does that only where blocks take over 5 s.

**Left to try.** Let `Line.Pressed` hold on quick blocks too, once a no-op has been lost.

**Test.** `TestOpenBug343ALineIsClearedInTimeWhilePoolsKeepForgetting` is expected to fail. The judge of the 60 s needed no change, but the simulation's miners otherwise take a transaction as soon as it is pooled.
