# Bug 896: a call that nodes had dropped was charged a try

**Found by** an independent tester, a model, once in 14 long records. **Fixed** where a node's pool can be read.

**How it showed.** Nodes acknowledged a sound call and dropped it, for 25 s. Its no-op came half a second after the first bump that a node kept, and the try counted as `unincludable`.

**Cause.** Every block that left an acknowledged call out counted as a miner's refusal. The lane had seen in the pending nonce that the node lacked it, and used that only to send it again.

**Fix.** A slot keeps the block at which a node last lacked it. If that was within its last turn, the try is `delayed`. The no-op comes when it did before.
Such a try counts only if the one before it ran out of time too, and another call has been mined since. So a call that nodes always drop, while they keep others, still ends.

**What failed first.** The block was forgotten with each bump, which is the very case that was reported.

**Cost.** A call that nodes always drop takes one more try to end.

**What is left.** A new holder learns of a drop by its own first look at the pool. One that takes over only after a node has kept the call may still blame it. Where the pool cannot be read, nothing tells a drop from a refusal.

**Tests.** `TestACallThatNodesHaveDroppedIsNotCharged` and `TestADroppedCallIsBlamedOnlyOnceMinersHaveHadItOrItRepeats`. The tester's record was not run again, since it showed this once.
