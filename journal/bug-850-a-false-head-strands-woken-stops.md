# Bug 850: one endpoint's false head stranded woken stops

**Found by** an independent tester, a model.

**How it showed.** One endpoint of three numbered its newest block 100,000 too high for 4 s, while 20 blocked stops became able to run. They waited for that block, which was seven hours away, and an election did not help.

**Cause.** A [sift](blocked-stops.md) read the highest head that any one endpoint showed. Its number became the least block of each stop that it woke, in the ledger.

**Fix.** The leader names the block that a sift reads, which is its cursor, and a wake's least block is the cursor too. The number in an answer is cut to the cursor, for followers of version 8. That also ends [bug 851](bug-851-a-false-head-deafens-blocked-stops.md).

| Option | Why not |
|---|---|
| Only cut the number | A sift could pass on a block that a lane does not have yet. The check would fail on the one before, and the stop would count as misjudged. |
| Read the cursor that the follower was last told | The leader may hold that message back. A read for a new block would then see the old one, and nothing would repeat it for a whole block. |

Those were reasoned, and not built. Looking for the same mistake elsewhere found [bug 950](bug-950-signed-on-a-false-head.md).

**Cost.** None was seen, since it is the cursor's move that starts a read. A stop that version 8 has already stranded keeps its least block until it is revised.

**Test.** `TestAFalseHeadStrandsNoWokenStop`. The simulation's nodes can now give such a head.
