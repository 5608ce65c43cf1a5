# Bug 342: two or three stuck calls cost the sound ones behind them their tries

**Fixed.** An independent tester of [the wall clock](wall-clock.md), a model, found it on real processes. The manual was first reworded to allow it. The promise is back.

**How it shows.** Five sound calls get no-ops behind two stuck ones on Arbitrum's model, and behind three where a no-op takes three blocks of 2 s. The clock before mined them in time, after 57 and 41 s.
With 12 s blocks, calls behind two cancelled ones get no-ops under a hidden least tip, though the first no-op has shown the price with two blocks to go.

**Cause.** Turns ended at 40 s, however long each took. On Arbitrum the sequencer leaves a stuck call unanswered. If its order has `once`, it keeps its nonce for 35 s in case that is an outage, which left time for one turn.

**Fix.** A line's first three stuck calls may borrow 10 s of the 20 that are kept for clearing it. That needs a no-op which was mined quickly enough to leave a block to spare, and a quota that could pay for every lane's line in 5 s.
On slow blocks, the whole line now follows the tip of a no-op that was mined only after a raise.

My first version also moved the last turn to 45 s. Turns then took 8 s each on a sequencer, and a line of ten was cleared later than its test allows.

| Real processes, five sound calls behind | No-ops before | After | Gap after |
|---|---|---|---|
| Two stuck ones on Arbitrum's model | 7 | 2 | 40 s |
| Three there | 8 | 3 | 45 s |
| Three with 2 s blocks | 8 | 3 | 41 s |

Each ran once.

**Cost.** A line with over three stuck calls may be cleared at 50 s, not 40. On slow blocks, a line's calls may tip nearly `fee_ceiling` where they would have had no-ops at that price or more.

**Tests.** `TestThreeStuckCallsCostNoSoundOneItsTryWhereNoopsTakeThreeBlocks`, `TestCallsThatASequencerRefusesCostNoSoundOneItsTry` and `TestACallOffersWhatANoopBeforeItPaidToAvoidOneOfItsOwn` each fail without it.
No judge saw it, since they accept any no-op at the deadline.
