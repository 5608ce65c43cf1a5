# Bug 451: a revert got a retry that its `max_fee` could not pay for

**Found by** an independent tester, a model, by reading. I showed it in a test of that rule, and not on real processes.

**How it showed.** A call with a small gas limit reverted, and was given another try. The rest of its `max_fee` was short of one at the same price. So it would wait for a lower price, where it should have ended.

**Cause.** `feeToSignAgain` left out the mark's gas, which a lane counts. Its margin of an eighth hides that for limits above about 34,000.

**Fix.** It counts the mark, for a try that was signed from version 7.

**Test.** `TestARevertIsRetriedOnlyIfTheRestOfItsMaxFeePaysForTheMarkToo` failed first.

**Why no judge saw it.** The simulation's judge had the same sum. It now takes the transaction's whole limit too.

**Cost.** An order needs about 4,800 gas's worth more of its `max_fee` for a retry.
