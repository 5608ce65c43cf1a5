# Bug 259: stops that waited for `min_block` stalled every chain of their shard

**Found** by an independent tester, a model. A million stops rested with a `min_block` far ahead. Once their triggers were true, another chain's urgent orders waited 5 to 16 s for a signature.

**Cause.** A reading visited every stop whose trigger it passed, and only then looked at `min_block`. The leader did not look at it at all, so such a reading entered the log at each block, and every store walked the whole book.

**Fix.** Such a stop stands in a part of the index that no reading visits, until its block comes. Its call is followed as before, so it fires at that very block. The index is each replica's own, and `fire` brings it up to date first. So no entry's effect changes, and no new version is needed.

I first meant to leave these stops out of the index until 64 blocks before their time. That would still allow 13 minutes of the stall on Ethereum.

**Test.** `TestAStopIsNotLookedAtBeforeItsMinBlock` failed before. In the tester's case the urgent orders now wait 8 ms at the median, and 18 ms at most. Its control passes.

**Why no judge saw it.** The simulation's books are small, and applying an entry takes no time there.

**Cost.** One more index entry for each such stop. If a million share one `min_block`, that block's entry moves them all, once.
