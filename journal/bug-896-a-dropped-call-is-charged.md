# Bug 896: a call that nodes had dropped was charged a try

**Found by** an independent tester, a model, once in 14 long records. **Fixed** where a node's pool can be read.

**How it showed.** Nodes acknowledged a sound call and dropped it, for 25 s. Its no-op came half a second after the first bump that a node kept, and the try counted as `unincludable`.

**Cause.** Every block that left an acknowledged call out counted as a miner's refusal. The lane had seen in the pending nonce that the node lacked it, and used that only to send it again.

**Fix.** A slot keeps the block at which a node last lacked it. If that was within its last turn, the try is `delayed`. The no-op comes when it did before.
Such a try counts only if the one before it ran out of time too, since nodes have kept that one's no-op. So a call that nodes always drop still ends.

**What failed first.** The block was forgotten with each bump, which is the very case that was reported.
I also required that another call had been mined since, as for a relay. An independent tester, a model, showed that a dropped stop then never ended on a quiet chain, and paid for a no-op every 30 s.

**Cost.** A call that nodes always drop takes one more try to end.

**After a failover it still showed.** A lane that was built anew just as nodes began to keep the call inherited the blocks that had left it out, and never saw a drop. It now takes the call to have been dropped until it took over. So a shunned call's first try goes uncharged if its last turn has a failover.
I first had the stores keep only the skips since the last drop. The leader reads those too, and a sequencer that drops large carriers then got no early no-op. An independent tester, a model, saw 300 of 300 orders expire for that.

**What is left.** Where the pool cannot be read, nothing tells a drop from a refusal.

**Tests.** `TestACallThatNodesHaveDroppedIsNotCharged`, its sibling for failovers, and `TestADroppedCallIsBlamedOnlyOnceMinersHaveHadItOrItRepeats`. The tester's record was not run again, since it showed this once.
