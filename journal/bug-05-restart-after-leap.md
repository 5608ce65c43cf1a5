# Bug 5: a store that restarted just after a leap diverged, and two such stores stopped all three

**Found by** two independent testers, both models: one on processes, and one with a fuzzer.

**How it showed.** 20,000 entries were included, each with a stop `after` it. The endpoints were away for 2,000 blocks, and the follower leapt.
Two stores were restarted as the first entry confirmed. All three then exited, each saying that its state differed.

## The divergence

**Cause.** A leap forgets every block, but only 256 orders end in each entry. Meanwhile `inUnagreedBlock` took a forgotten block for an unagreed one.
A running store did not look at those orders' dependents. A store that has just opened reviews them all, and so moved them back to waiting.

**Fix.** From version 5, a forgotten block at or below `Final` is agreed.

At version 4 that would change what an entry does: an order submitted in that stretch waits on the released build, and would not on this one.
So there the old rule stays, and a store that opens skips the reviews that running stores have no reason to make (`skipIdleReviews`).
That is exact unless the checkpoint also fell within a backlog of over 4,096 reviews, which a checkpoint does not record. Version 5 has no such gap.

**A wrong first try** skipped only the dependents whose prerequisite's block was already forgotten. The random test failed it in 11 of 300 seeds:
a store that restarts just *before* the leap makes its reviews at the end of the leap's own entry.

**Tests.** `TestARestartJustAfterALeapChangesNothing` failed before the fix, at versions 4 and 5 and across the raise. `TestReplicasAgreeWhereverTheyRestart` covers the kind:
one replica never saves, one restarts after every entry, and one saves and evicts at random, all on a disk that is as strict as the real one.
It compares their checksums, and the records of chains, lanes and blocks that the checksum leaves out.

**Cost.** None at version 5. At version 4, one lookup for each prerequisite when a store opens.
