# Bug 256: a block that one endpoint showed stopped an idle chain for good

**Found** on real processes by an independent tester, a model.

**How it showed.** On a chain without empty blocks, one endpoint of three showed an extra block for 1.2 s. It then took the block back, or went down. Every lane stayed `chain_unreachable`, also after the executors restarted.

**Cause.** Two places waited for the chain to be that high again, which only one of Kestrel's own transactions could cause. Each executor kept the highest block of an endpoint that was down, without a limit.
And the ledger's cursor stood on the tentative block, which only another hash at that height could undo.

**Fix.** What one endpoint alone has shown is forgotten once it is gone.

- An executor drops an endpoint's highest block if no other has come as far, that endpoint has not shown it for 5 s, and a quorum has since agreed on a lower one.
- A follower whose agreed head stays below the cursor for 3 s says so. From version 7, the ledger then undoes the blocks above it, if all are tentative.

A block that two endpoints have shown is never forgotten this way. Forgetting at once would be wrong too: the block may be true, and the others a moment behind.

**Test.** `TestABlockThatOneEndpointShowedIsForgottenOnceItIsGone` fails without either half. On real processes the tester's orders, which never ran, confirm 1.2 s and 9.3 s after their submission. The case with false timestamps on a live chain takes 7.3 s.

**Why no judge saw it.** The simulation's false fork had the true chain's height, never more.

**Cost.** Such a block still stops the chain for about 9 s. If it was true, its only endpoint dies, and two others both lag for 5 s, orders are checked on the block before it, as long as that is within `max_head_age`.
