# Bug 608: a move that fires 100,000 stops deposes the leader

**Fixed** from version 8. Case R8 showed it, with one needless election in three of five runs on a quiet machine.

**Cause.** One entry fired up to 25,000 stops. Four in a row took 257, 325, 361 and 691 ms to apply on four shared cores, and a leader resigns once an entry has taken two and a half election timeouts. Nothing was signed meanwhile either.

I first suspected the step that holds 100,000 stops for their sifts. Timing each step and entry showed that it takes 200 ms, and comes later.

**Fix.** An operation fires at most 6,000. A lower bound alone would have left half of R2's cascade to the next block, so the leader proposes the same readings again as soon as that entry is applied.

**Test.** `TestAMoveFiresAllItsStopsAtOnceInEntriesOfBoundedSize` fires 13,000 on a chain with 12 s blocks.
