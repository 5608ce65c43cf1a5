# Bug 261: after a failover, a pause or a fee spike, a stuck lane takes new orders

**Open.** An independent tester, a model, had one of four lanes stuck under 200 orders a second. After a second fault it showed `healthy` for up to half a second. A 2 s pause of the chain put 292 orders behind the stuck nonce, and a leader's death 38. They waited up to 27 s.

**Cause.** `Line.Stuck` is false as soon as one block has an excuse, and until the present holder has counted enough blocks itself. The lane then offers its whole window.

**Test.** `TestOpenBug261AStuckLaneTakesNoOrdersAfterAPause`. No judge saw it, since none asks on which lane an order is signed.

**No fix has been tried.** A lane that has been stuck should stay so until its nonce moves, and a new holder must be told of that. It belongs with the rework of the clock that bugs 33 and 260 need.
