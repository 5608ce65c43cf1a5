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

**Still open.** An order's only attempt is not found by its hash once every node has pruned it. [An index of every hash](after.md) would cost each order a scattered write, and needs a mark in the order so that every replica indexes the same ones.
There was no attempt yet. `TestOpenBug73AnOnlyAttemptIsFoundByItsHashWithoutTheChain`.
