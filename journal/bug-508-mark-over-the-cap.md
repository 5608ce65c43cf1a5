# Bug 508: the mark's gas took a call over the chain's cap

**Found** by an independent tester, a model. With `max_gas` at 30,000,000 on a chain that allows 16,777,216, a call that needed 14 million got a margin up to that cap, and the mark's 4,300 gas on top. No node took it, and it blocked its lane.

**Cause.** Two rules guessed the cap differently. The margin took it for 16,777,216 ([bug 269](bug-269-margin-over-the-cap.md)), and the mark for `max_gas` if that was higher.

**Fix.** There is one cap, `tx_gas_cap`. A `max_gas` above it is refused, so no margin passes it, and the mark's gas stops at it. Neither guess is left.

That also covers a chain whose cap is under 16,777,216. With `max_gas` set to such a cap, a call with all the gas had the same fault, which nobody had reported.

**Tests.** `TestAMaxGasOverTheChainsCapIsRefused`, and a lower and a higher cap in `TestAMarksGasIsCutOnlyWhereItAloneWouldNotFit`. The tester's case now has its reload refused, and the call trades.

**Why no judge saw it.** Bug 269's test stopped at the margin, before the mark is added.
