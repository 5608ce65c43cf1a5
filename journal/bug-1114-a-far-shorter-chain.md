# Bug 1114: after a reorg to a far shorter chain, a lane waits for its old height

**Open.** The simulation found it, at guarded seed 1038 of `TestSeedsFarFromFinal` with `-finality 13m -full 1 -slow 0.5`. With finality after four blocks, no reorg was deep enough.

**How it shows.** On 12 s blocks, a reorg cut the chain from six blocks to one, just after a carrier was signed with too low a tip. Its lane said `healthy`, and raised it only when the new chain had six blocks again. That was 51 s later, and the gap passed 60 s.
In a script, a chain that becomes four blocks shorter does that. One that becomes two shorter does not.

**Cause.** A block counts against a call only if it is higher than the one on which that was checked. `Line.Follow` and `hadItsBlocks` go by that, and `needsCheck` takes a lower head for one that is behind. None of them knows that the checked block is an orphan.

**No fix has been tried.** The leader names such slots in `Progress.Unfired`, but only for stops. It could name all, and a lane would then count from the fork.

**Test.** `TestOpenBug1114AGapIsFilledInTimeAfterAReorgToAFarShorterChain` is expected to fail.
