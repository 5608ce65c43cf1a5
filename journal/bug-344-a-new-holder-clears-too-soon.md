# Bug 344: after a change of holder, one stuck call costs sound ones their tries

**Open.** The simulation found it, in `TestEveryMix/12s,1stuck,1lanes,plain,hangs,holder`. It has not been run on real processes.

**How it shows.** With 12 s blocks, a line is signed just after a block. Its stuck first call gets a no-op after the third. If the lane changes holder before the fourth, the sound calls get no-ops too, a block too soon.
The mix shows it in one of 30 seeds. Hung sends are not needed: killing the holder after 37 s or 42 s is enough.

**Cause.** Timestamps are whole seconds, so `beat.follow` lets a new holder date the newest block up to a second late. The line then seems to have been 36.9 s old at that block, and not 35.9 s. `spareBlocks` finds room for one more block where there are two.

**Left to try.** Date that block by its timestamp alone, or hand the last holder's date on. A trial of the first passed both tests below, with 200 seeds of the mix. No other test was run with it, and its effect where blocks come well after their timestamps is unknown.

**Tests.** `TestOpenBug344OneStuckCallCostsNoSoundOneItsTryThroughAFailover` is expected to fail, and `TestOpenBug344OneStuckCallCostsNoSoundOneItsTryInAMixWithHungSends` searches the mix.
No judge saw it, since the mixes only count lost tries. `TestOpenBug344TheAuditLetsOneStuckCallCostNoOtherItsTry` shows that the audit would miss it too.
