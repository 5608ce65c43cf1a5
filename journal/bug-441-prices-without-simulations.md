# Bug 441: without `eth_simulateV1`, a late price is judged at the head's time

**Found** while fixing [bug 432](bug-432-a-price-too-old-for-the-next-block.md), of which it is the remainder. **Open.**

If the endpoints do not answer the run of an update call in the next block, a plain order is signed on the check at the head alone. A source that is late by up to a block more than the venue allows then makes it revert.

Waiting instead would stop every such order on a chain that lacks the method. **Left to try:** `eth_call` with a block override of the time, where endpoints honour one.

`TestOpenBug441APriceIsTestedForTheNextBlockWithoutSimulations` shows it.
