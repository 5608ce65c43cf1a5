# Bug 132: calls of one tag that waited for one another got their no-ops in turn

**Found by** an independent tester, a model. **Fixed.**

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
