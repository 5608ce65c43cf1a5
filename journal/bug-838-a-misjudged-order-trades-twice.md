# Bug 838: `lift --cancel` released orders that a sift misjudged

**Found by** an independent tester, a model. **Fixed** in version 9.

**How it showed.** Three stops called a venue that takes calls only from wallets. Another keeper traded them under a suspension. They counted as "only failed theirs", `--cancel` released them, and all three traded again.

**Cause.** A suspended order got only a sift, which calls from an address with code. The lift spared an order whose sifts had only failed.

**Fix.** The lift asks only whether the order has been due, and a rehearsal is a real check. See [the design](a-lift-rests-on-no-check.md), which has the cost.

**Tests.** `TestLiftSeeds`, `TestALiftCancelsWhatHasBeenDueWhateverBecameOfIt`.
