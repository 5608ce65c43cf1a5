# Bug 261: after a failover, a pause or a fee spike, a stuck lane took new orders

**Found** by an independent tester, a model, who had one of four lanes stuck under 200 orders a second. After a second fault it showed `healthy` for up to half a second. A 2 s pause of the chain put 292 orders behind the stuck nonce, and a leader's death 38. They waited up to 27 s.

**Cause.** `Line.Stuck` went by the last block alone. It was false as soon as one block had an excuse, and until a new holder had counted enough blocks itself. The lane then offered its whole window.

**Fix.** `slot.Jam` keeps a stuck lane stuck until a call of it is mined, or it is empty.
I had thought that a new holder must be told so through the stores. It need not be: it can see that its first slot has waited for more blocks than is usual. It takes that for a jam until a block shows a queue. So no format changes.

**Test.** `TestAStuckLaneTakesNoOrdersAfterAnotherFault` has six faults, on chains with and without empty blocks. Ten of its twelve cases failed before. My first fix still failed one: a holder that dies during a pause, on a chain that makes no blocks to count. There the wait goes by time.

**Rerun.** The tester's case on real processes, with each of its five faults, put none of 6,760 orders behind the stuck nonce.

**Why no judge saw it.** None asks on which lane an order is signed. The test above now does, and so does that of [suspects](suspects.md).

**Cost.** A lane whose sound call has only waited out an outage takes no orders until that call is mined, which is one block. Meanwhile it shows `stuck`, and its guarded orders may go on in another lane, which costs a skip.
