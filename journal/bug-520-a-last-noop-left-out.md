# Bug 520: a line on 12 s blocks takes 72 s if its last block leaves out a no-op

**Open.** An independent tester, a model, found it at 713c57ee.

**How it shows.** Two shunned calls stand ahead of twelve sound ones. On real processes the line took 71 s, and no sound order failed.

**Cause.** [Sixty seconds are five blocks](five-blocks.md). The first stuck call uses three and its no-op a fourth, so the no-ops of the rest go in the fifth. If that block leaves one out, no block is left.

**Why it stays.** A block to spare would have to come out of the first call's three, and a sound call that builders pass over twice would then lose its try. No fix was tried.

**Test.** `TestOpenBug520ALineOnSlowBlocksOutlastsOneNoopThatIsLeftOut` is expected to fail.

## Is there no fix?

A reviewer had argued that there is none. A second reader, a model, tried to break that. **It does not hold.** It shows that no plan survives any number of skips, and this bug needs one.
The promise gives the first call 25 s and two blocks, where the code gives it three blocks. A no-op at 25 s rides in the third block, unless the call was signed in the last second of a slot. The rest then ride in the fourth, and the fifth is spare.
That breaks no promise. It is [a trade-off that was measured](five-blocks.md#a-block-to-spare): at a chance of 10%, a sound call would lose its try once in 100, and not once in 1,400.
