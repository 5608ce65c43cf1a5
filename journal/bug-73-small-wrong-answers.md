# Bug 73: six small wrong answers

**Found by** independent testers, which were models. The journal admitted the last two.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| 24 of 40 reverts in one block had no `detail` | Only 16 of a block are run again | The reply says that no reason was read. The ledger is unchanged, so it needs no version. | `TestARevertAlwaysHasADetail` |
| A `wait` got 200 after 1 s of its 10 at a SIGTERM | On purpose | 503 | `TestOverloadAndShutdown`, which had expected the 200 |
| `kestrel orders --reason` gave up among empty pages | Its timer restarted with each order | It restarts with each page. | `TestAListingsTimeoutIsForEachPageEvenIfItIsEmpty` |
| A key like a fence's got no webhook | Fences were told by their keys | From version 5 the event says whose it is. Before that, a confirmed one is posted, since no fence's order confirms. | `TestOnlyAFencesOwnEventsAreLeftOut` |
| An emptied target stopped the backup | It looked like a mount point without its volume | That is another directory, by device and inode. The same directory, or a bucket, gets a new series. | `TestATargetThatIsEmptiedIsFilledAnew` |

Each test failed first. My first fix for the backup asked whether the target was a directory by its type, and the test of an absent volume caught it.

**On real processes.** The cases of the revert, the wait and the fence's key passed, with their controls. The listing of two million orders and the emptied target were not rerun.

## An only attempt

An order's only attempt was not found by its hash once every node had pruned it. From version 5 the stores index every attempt. The order has a mark for that, so every replica indexes the same ones.
`TestAnOnlyAttemptIsFoundByItsHashWithoutTheChain` failed before the fix. On processes the hash was found behind endpoints that denied knowing it.

**Cost.** One scattered write of about 37 bytes for each signed order, which [was left out](after.md) for speed. Orders that were signed before version 5 still need the chain's nodes.

## A probe's replaced attempt

An independent tester, a model, found that a probe's first no-op gave 404 by its hash once it had been replaced. Only orders were indexed by every attempt. From version 5 a probe is too, and so is the no-op of a vacant nonce.
`TestANoopWithoutAnOrderIsFoundByEachHash` failed first. A fence's no-ops are left out, since there can be tens of thousands.
