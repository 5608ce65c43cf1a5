# Bug 166: lanes outbid each other for blocks that are full of bytes

**Found** by an independent reviewer, a model, in [a test whose bound had been raised](judges-checked.md). **Open.**

**How it shows.** Blocks hold six calls, whatever their gas. An urgent order passes a flood of 150, with nobody else on the chain. Calls of the flood then offer up to four times the usual tip.
No order is lost, but Kestrel should never bid against itself.

**Cause.** A block that holds only what was ahead of the urgent order looks to the other lanes like one with room, so they raise their tips.

**Tests.** `TestOpenBug166AnUrgentOrderStartsNoBiddingForBlocksThatAreFullOfBytes` has the first bound, of twice the usual tip. The plain test allows four times, so that it gets no worse. No fix was tried.
