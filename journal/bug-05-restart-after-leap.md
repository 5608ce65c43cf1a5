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
On processes, the tester's case and its control passed: both stores rejoined.

**Cost.** None at version 5. At version 4, one lookup for each prerequisite when a store opens.

## The second fault: three different checksums stopped all three stores

A store stopped when most voters differed from it, without asking whether they agreed with each other.

Two others' sums are seldom of one index, so a store cannot tell that by itself. But a voter that sees a majority on its own side already names the odd store in a warning, and reports carry warnings.
So a store now stops only if most differ from it *and* one of them names it. That needs no new field, and works beside version 4. Agreement counts only at or after the first index that differed:
with an earlier one, the first store to hear of a three-way split would have named another.

A store that differs from any other, with no majority known on its side, is *disputed*. While it leads, it answers for no order and signs nothing. It still adds empty entries and sends snapshots,
so that the dispute can end: a missing store starts, or an operator empties one. A halt in the log was the other way, and would have needed an operator even when a third store decided at once.

`TestAStoreStopsOnlyIfAMajorityAgreesOnAnotherState` replaces the judge's old test, with its cases and the split ones. The old judge stopped on three different sums when tried.
`TestALeaderWhoseStateIsDisputedServesNothingUntilThatEnds` has the wait. With only this half fixed, the tester's case stopped one store and not three, and the shard went on.

The cost is that two stores which differ, with the third down, now serve nothing. And a sound leader may pause for up to a second when a follower diverges.
