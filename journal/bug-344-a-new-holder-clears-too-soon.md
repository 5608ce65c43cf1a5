# Bug 344: after a change of holder, one stuck call costs sound ones their tries

**Fixed.** The simulation found it, in `TestEveryMix/12s,1stuck,1lanes,plain,hangs,holder`.

**How it shows.** With 12 s blocks, a line is signed just after a block. Its stuck first call gets a no-op after the third. If the lane changes holder before the fourth, the sound calls get no-ops too, a block too soon.
The mix shows it in one of 30 seeds. Hung sends are not needed: killing the holder after 37 s or 42 s is enough.

**Cause.** Timestamps are whole seconds, so `beat.follow` lets a new holder date the newest block up to a second late. The line then seems to have been 36.9 s old at that block, and not 35.9 s. `spareBlocks` finds room for one more block where there are two.

**Fix.** The journal shows when each call was signed, and the timestamp of the block on which it was checked. That block had come by then, so a new holder dates its first block no later in its second.
Dating it by the timestamp alone would make a line that was signed just before a block seem up to a second younger, and so clear it a block late.

The opposite error existed too. A new holder reckoned ages by the leader's last stamp, which may be 100 ms old. A line that was signed 11 ms before a block was then late. The leader now sends its time with the lane.

**Tests.** `TestOneStuckCallCostsNoSoundOneItsTryThroughAFailover` failed first, and 200 seeds of the mix pass. On real processes with Ethereum's model, a kill after 38 s cost five sound calls their tries before, and none after.
No judge saw it, since the mixes only count lost tries. The audit would still miss it, while [bug 341](bug-341-brief-outages-count.md) is open.
