# Bug 342: two or three stuck calls cost the sound ones behind them their tries

**Open.** An independent tester of [the wall clock](wall-clock.md), a model, found it on real processes. The manual was first reworded to allow it. The promise is back.

**How it shows.** Five sound calls get no-ops behind two stuck ones on Arbitrum's model, and behind three where a no-op takes three blocks of 2 s. The clock before mined them in time, after 57 and 41 s.
With 12 s blocks, calls behind two cancelled ones get no-ops under a hidden least tip, though the first no-op has shown the price with two blocks to go.

**Cause.** Turns begin at 25 s and end at 40 s, however long each takes. On Arbitrum, the tester suspects that a send which hangs for 12 s delays the first turn too. That was not traced.

**Left to try.** Keep less than 20 s for clearing while no-ops are being mined. With slow blocks, bump the whole line as soon as a no-op has shown the price.

**Tests.** `TestOpenBug342ThreeStuckCallsCostNoSoundOneItsTryWhereNoopsTakeThreeBlocks` and `TestOpenBug342ACallOffersWhatANoopBeforeItPaidToAvoidOneOfItsOwn` are expected to fail. The first passes with two stuck calls. Arbitrum's case has no test.
No judge saw it, since they accept any no-op at the deadline.
