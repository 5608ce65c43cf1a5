# Bug 950: a call that was signed during a false head could block its lane for hours

**Found by** a developer, a model, in the simulation and then on real processes, from a tester's lead beside [bug 850](bug-850-a-false-head-strands-woken-stops.md).

**How it showed.** One endpoint of three numbered its head 100,000 too high while a call was signed. If blocks then left that call out, it got neither a fee bump nor a no-op, even after the endpoint had mended. The lane could show `healthy` throughout. With version 8, a call that needed a higher tip had not traded after 65 s.

**Cause.** A check also reads the newest head, though only one endpoint has it, and the journal names that as the height of the signature. A lane checks no call again below that height, and counts from it the blocks that have left the call out.

**Fix.** A head is doubted if it is further ahead of the next endpoint's than their timestamps allow, unless `min_endpoints` is 1. The check still reads it. But the journal then names the block on which two endpoints passed the call, and for a no-op the next endpoint's head.

| Option | Why not |
|---|---|
| Do not take such a head for the newest | If `block_time` is set too long, an honest head would be left out of checks, which weakens them. |
| Always count from the block that two endpoints have | Beside an endpoint that truly lags, blocks from before the signature would count against the call. |
| Have the leader cut the number | A new leader does not know its cursor's timestamp, and the lane would not recognise its own check. |

Those were reasoned, and not built.

**Cost.** Where blocks come over twice as fast as `block_time` says and one endpoint leads, a signature's height is too low by that lead. A lie of under two seconds' blocks is not noticed, and delays a repair by as long.
A call that version 8 has signed so keeps its height. Cancelling it frees the lane.

**Tests.** `TestACallThatWasSignedDuringAFalseHeadIsStillBumped` and `TestACallThatWasSignedDuringAFalseHeadLeavesNoGap`. The simulation's record of a lane's reads now includes those at the block that two endpoints have.
