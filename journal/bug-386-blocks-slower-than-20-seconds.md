# Bug 386: with blocks slower than 20 s, a gap could pass 60 s

**Fixed.** [The wall clock](wall-clock.md) made this a condition in the guarantees. A review of those, by a model, found that it is a broken promise.

**Cause.** A call got two blocks, and its no-op needed a third. With 25 s blocks, that is 75 s for a call that is signed just after one.

**Fix.** Between 20 and 29 s, a call gets one block if a second would leave none for its no-op. A `block_time` over 29 s is refused, since not even those two fit.

That alone would do harm, since such a call is never raised, and one block blames nobody. So:

- Its no-op starts at four times the suggested tip. Four times the lane's own offer was left out where miners wanted three times the suggested one, since that offer was a trial of a lower tip.
- The order's next try is raised at once, and counts against it after one block. So a call that miners shun still ends.

**Cost.** On such a chain, a call that one block leaves out usually loses its try, and fails if it has `once`.
No block is spare for a no-op that miners leave out. A chain that is slower than 29 s, whatever its `block_time` says, keeps two blocks for each call. No preset has blocks slower than 12 s.

**The first bound was 30 s.** There a call that was signed a moment before a block, and missed it, got its no-op at once. An independent tester, a model, saw 8 of 80 sound orders with `once` fail so, with no fault. At 29 s a call has 2 s to reach its block. `TestASoundCallThatIsTooLateForOneOfTheSlowestBlocksGetsTheNext` shows it.

**Missed slots.** A new holder that saw only two of them would have measured 24 s on Ethereum. Unless `block_time` says so, it now takes six heads to show that blocks are that slow.

**The judge** required that a call had a whole block's time. Of one that has had one block it now asks no more than 60 s less two blocks, which differs only above 20 s.

**Tests.** `TestAGapIsFilledInTimeOnTheSlowestBlocks`, `TestAShunnedCallEndsOnTheSlowestBlocks` and `TestACallThatNeedsAHigherTipTradesOnTheSlowestBlocks` failed first.
