# Bug 132: calls of one tag that waited for one another got their no-ops in turn

**Found by** an independent tester, a model. **Partly fixed,** and in one way worse than the last release: see [what is left](#what-is-left).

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

**Fix.** The line counts every block that mines the no-op of a first slot whose check failed, whatever else it mines. Those since a waiting call's slot was opened count for that call, even as the first.
The tester proposed to count by the clock. I did not, since a halt or a pause would then use up a sound call's wait.
At first I counted every no-op. With `-full 1 -slow 0.4`, the simulation's seeds 8067 and 9286 then gave up a waiting call in a lane that had stood still for only 12 s. Both pass now.

**Tests.** `TestCallsThatWaitForOneAnotherBetweenSoundOnesAreClearedWithinThePromise` failed first, and so did two new shapes of the simulation's test.

**On real processes** the four cases take 44 s, 56 s, 55 s and 53 s, and every sound call ran.

**Cost.** A call that waits for its tag can be given up sooner than before, though not before 40 s by the clock, or 25 s with 12 s blocks. A new holder does not inherit this count.

## What is left

A third independent tester, a model, tried that fix and found two things. Both need only a reorg of blocks that are not final.

- **With 12 s blocks, three slices with a plain order behind each take 66 to 71 s,** as they did before the fix and in the last release (66 s). Two such pairs take 55 s, and five take 39 to 45 s.
  By reading, the first no-op comes a block late, and the last slice is not overdue while the first slot is still a call. It then needs its own failed check, and two more blocks.
  *Not tried:* there was no time to test a fix from outside. The likely fix is to judge the line again as soon as the first slot's no-op is signed, which would give up some waiting calls a block sooner.
  `TestOpenBug132ThreePairsAreClearedWithinThePromiseWithSlowBlocks` shows it, with the failed checks scripted to come when they did.
- **Sound calls are given up that would have run.** Each is a step whose precondition needs the step before it, and stands between another tag's failing slices. `waited` charges it their turns, although its own tag is moving.
  It ends `unincludable`, and the detail says that it blocked its lane, though it may never have been the first.
  *Not tried,* for the same reason. The likely fix is to restart a call's wait whenever a call of its own tag is mined. Long lines of this shape would then outlast the 60 s again.
  `TestOpenBug132AnotherTagsNoopsCostNoSoundCallThatIsInTime` shows it.

| On real processes | Now | Before commit 3cd2e650 | The last release |
|---|---|---|---|
| Base, 12 pairs | 1 step lost, 44 s | All ran, 48 s | All ran, 47 s |
| Base, 14 pairs | 3 steps lost, 43 s | All ran, 56 s | All ran, 55 s |
| Base, an entry and its exit in two lanes | The exit lost in 1 run of 2 | It ran in 2 of 2 | It ran in 3 of 3 |
| Ethereum, 4 pairs | 2 steps lost, 40 s | All ran, 88 s | All ran, 89 s |

**Why 3cd2e650 is kept.** Without it, lines between sound calls or in several lanes took 66 to 102 s, against a promise of 60 s, and one shape was slower than in the last release.
With it, a call is lost only after a reorg has undone a long line, it is reported as failed, and nothing runs twice. There was also no time to test its removal from outside.

It is a trade, and for these calls a step back. We first believed that the last release gave them up sooner, since its limit is 25 s and not 40 s. The runs above show that it does not: it does not count the blocks that mine no-ops.
