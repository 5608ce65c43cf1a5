# Bug 867: on an idle chain, a moving expiry left a subject `invalid`

An independent tester, a model, found it.

**What happened.** The chain made no block for longer than the expiry's lead. Blocks resumed, the price crossed, and the stop did not trade.

**Why.** The answer from the old block had expired, and only the slow round asked again.

**The mend.** If an order has expired since its block came, its subject is asked about at the next block. One that had expired before is not, so a fixed expiry costs no call at each block.

**Tests.** `TestAnOrderThatExpiredOnAnIdleChainIsAskedAboutAtTheNextBlockOnly`.
