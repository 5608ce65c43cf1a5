# Bug 166: lanes outbid each other for blocks that were full of bytes

**Found** by an independent reviewer, a model, in [a test whose bound had been raised](judges-checked.md). **Fixed.**

**How it showed.** Blocks held six calls, whatever their gas. An urgent order passed a flood of 150, with nobody else on the chain. Calls of the flood then offered up to four times the usual tip.

**Cause.** A block that held only what was ahead of the urgent order looked to the other lanes like one with room. Lanes knew when the mined calls had been signed, but not what they tipped.

**Fix.** The leader now tells them the lowest tips. A call of ours that tipped twice the market's shows no room. If such calls go on for 15 s, the first slot tests that excuse with a high tip, as it does for full blocks. So a floor that only urgent orders meet starves nobody.

**Wrong guesses.** I first counted no-ops' tips too, and lines on 12 s blocks then passed 60 s. One lane also went on raising: its first call had tried a lower tip, and took its place in the queue from that attempt, not from its bump.

**Test.** `TestLanesDoNotOutbidEachOtherForBlocksThatAreFullOfBytes` has its first bound again, of twice the usual tip.

This fix at first stopped the clock too, which [left gaps open](one-clock.md#a-second-independent-test). Now only the raise waits.
