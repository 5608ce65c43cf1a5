# Bug 1001: an exit that waits in the pool gets a no-op after a reorg

**Fixed,** by undoing a part of a45e9455. No release had it. An independent tester, a model, found it on real processes.

**How it showed.** A reorg forgot an entry, while its exit waited in the pool behind it, from the same address and with no tag. 17 of 27 such exits failed as `precondition_failed`. None of 26 had before.

**Cause.** To [clear a reopened line sooner](lapses-in-a-reorg.md), the calls behind it were sent again with it, in case the pool had dropped them. A resend needs a new check, which ran before the entry was back.

**Fix.** Where the pending nonce shows what the pool holds, those calls are again left alone until it shows that they are gone. Where the pool did drop them, that costs one more round.

**Test.** `TestTheCallsThatAPoolHoldsBehindAReopenedLineAreNotCheckedWithIt` replaces the test that asked for the opposite, and fails with a45e9455.
