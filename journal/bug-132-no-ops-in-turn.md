# Bug 132: calls of one tag that waited for one another got their no-ops in turn

**Fixed** in version 6, by [one clock](one-clock.md). The rest of this page tells of earlier versions.

**Found by** an independent tester, a model. **Partly fixed:** see [what is left](#what-is-left).

**How it showed.** A TWAP's slices were mined a block apart. A reorg of blocks that were not final dropped them and made their precondition false. The lane was blocked for 80 s on Base's model and 114 s on Ethereum's, where the last release took 55 s and 89 s.

**Cause.** Each slice's failed check counts only once the slice before it is mined, so each took two blocks. The rule that clears such a line together came late for three reasons.

- It counted no block that mined a no-op, so its clock ran at half speed. [Bug 43](bug-43-held-by-another-order.md) had then raised its 25 s to 40 s.
- After a reorg to a lane's first nonce, the line still took the undone calls for mined, and so did not see the no-ops as one gap.
- With 12 s blocks, the first two turns take most of the minute, and hardly any of that is counted.

**Fix.** For a call that waits for its tag behind another slot, the blocks that mine no-ops count too (`waited` in `slot/overdue.go`). A mined no-op corrects where the gap begins.
Once a call that had waited for its tag is given up behind another no-op, three more blocks count as gone, and those behind it get no extra wait for slow blocks.

I first changed only the clock, as the tester proposed. On processes that changed nothing, for the second reason.

**Tests.** `TestCallsThatWaitForOneAnotherAreClearedWithinThePromise` fails without the change to the clock, and without that to the gap. `TestALineOfOneTagWhosePreconditionAReorgHasUndoneIsClearedWithinAMinute` failed first in the simulation, with 12 s blocks.

**On real processes** the tester's cases take 43 s and 41 s.

**Cost.** A call whose check fails while an earlier call of its tag is unmined, and that stands behind such a line, is given up with it, though that earlier call might yet have made it sound. That is after 40 s by the clock, or up to three blocks sooner if a call ahead of it has waited in vain too.

## A line between sound calls, or in several lanes

Another independent tester, a model, showed that this missed two plain shapes. With an unrelated call behind each slice, the line took 83 s on Base's model, where the last release took 67 s, and 102 s on Ethereum's. Spread over two or four lanes on Ethereum's, it took 66 to 97 s.

**Cause.** The block that mined a slice's no-op also mined the sound call behind it. That ended the gap, and with it the count of such blocks. And they never counted for a lane's first slot, which in several lanes is mostly the one that waits.

**An attempt, since undone** (commits 3cd2e650 and 071f20fe). The line counted every block that mined the no-op of a first slot whose check failed, whatever else it mined. Those since a waiting call's slot was opened counted for that call, even as the first.
The tester proposed to count by the clock. I did not, since a halt or a pause would then use up a sound call's wait.
At first I counted every no-op. With `-full 1 -slow 0.4`, the simulation's seeds 8067 and 9286 then gave up a waiting call in a lane that had stood still for only 12 s. Both pass now.

On real processes the four cases then took 44 s, 56 s, 55 s and 53 s.

**Why it was undone.** A third independent tester, a model, showed that it gave up sound calls. Each was a step whose precondition needs the step before it, and stood between another tag's failing slices. It was charged their turns, although its own tag was moving.

| On real processes | With the attempt | Without it, as now | The last release |
|---|---|---|---|
| Base, 12 pairs | 1 step lost, 44 s | All ran, 48 s | All ran, 47 s |
| Base, 14 pairs | 3 steps lost, 43 s | All ran, 56 s | All ran, 55 s |
| Base, an entry and its exit in two lanes | The exit lost in 1 run of 2 | It ran in 2 of 2 | It ran in 3 of 3 |
| Ethereum, 4 pairs | 2 steps lost, 40 s | All ran, 88 s | All ran, 89 s |

We first kept it, in the belief that the last release gave such calls up sooner, since its limit is 25 s and not 40 s. The runs above show that it does not. A late lane is the lesser harm than a lost order.
`TestAnotherTagsNoopsCostNoSoundCallThatIsInTime` fails with the attempt, and passes without it. On real processes the two Base cases now run every step, in 47 s and 55 s.

## What is left

All need only a reorg of blocks that are not final.

| Part | State | Test |
|---|---|---|
| A line between sound calls takes 83 to 126 s on Base's model, where the last release took 67 s in one run. On Ethereum's it takes 87 to 102 s, and the last release took 122 s. | Tried and undone. Restarting a call's wait whenever a call of its own tag is mined might spare the sound ones, and was not tried. | `TestOpenBug132CallsThatWaitForOneAnotherBetweenSoundOnesAreClearedWithinThePromise`, `TestOpenBug132AnUndoneLineBetweenSoundCallsIsClearedWithinAMinute` |
| A line in several lanes takes 66 to 97 s with 12 s blocks, much as in the last release. | The same | `TestOpenBug132AnUndoneLineInTwoLanesIsClearedWithinAMinute` |
| With 12 s blocks, even three slices with a plain order behind each take 66 s, as in the last release. | The attempt did not mend it. | `TestOpenBug132ThreePairsAreClearedWithinThePromiseWithSlowBlocks` |
