# Bug 996: guarded orders are signed with a price that cannot last to the next block

**Open.** An independent tester, a model, found it.

**How it shows.** Blocks take 12 s, and the oracle's prices last 6 s. Each try of 40 stops is signed just after the block that skipped the last. All are skipped and charged seven times, and trade 109 s late.

**Cause.** Only a plain order's check runs its update call [at the next block's time](bug-432-a-price-too-old-for-the-next-block.md).

**Why it is not fixed.** That run cannot simply be added to a carrier's check. From the key, it fails for an oracle that takes updates only from the guard. From the guard's address, it cannot pay an update's fee.
Either would hold such orders for ever. It has to go through the guard, in a second carrier with only the updates, and I did not build that.

**Test.** `TestOpenBug996NoCarrierIsSignedWithAPriceThatTheNextBlockWouldRefuse` is expected to fail.
