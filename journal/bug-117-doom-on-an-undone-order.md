# Bug 117: a failed check counted while an undone order of its tag was not final again

**Found** by the simulation's seed 9000851, as [bug 87](bug-87-model-chain-runs.md) tells. The checker had been suspected, and was right.

**How it showed.** A reorg of a final block reopened the slot of an exclusive order that had ended. It was mined again, and the next order of its tag failed its check on that block. That order ended two blocks before the slot was final.
Another reorg could then have changed what the check rested on.

**Cause.** Such a failure waits until the earlier orders of its tag have *ended*, which an undone one has, and watches the block in which they ended, which an undone one has left.

**Fix.** `Fate` waits for the slot to be final, and watches the order's new block. Only the leader reads it, so it needs no gate. Before version 5 the new block is not recorded, and only the wait applies.

**Test.** `TestADoomWaitsForAnUndoneOrderToBeFinalAgain` failed first. The seed draws another run on today's code. On the commit where it failed, it passes with this change alone. 

On processes, with 40 confirmations, the next order ended when 40 blocks stood on the undone one's new block. With the fix taken out, it ended after 7.
