# Bug 30: a lane saw a reorg before the store, and acted on a reason that was gone

**Found by** two independent testers, which were models.

**How it showed.** A reorg removed the price that had fired a stop, or made an entry revert. In the next moments the lane bumped the stop without its trigger, sent the call for the first time, or signed the exit on the new branch. In most cases 24 of 24 traded.

**Cause.** That a stop has fired, or a prerequisite has succeeded, is the store's word as of its cursor. The lane applied it to its own head, which is on the new branch several round trips sooner.

**Fix.** The lane keeps its last 128 heads, and links two blocks by their parents (`lane/branch.go`).

- A check leaves out a trigger, or passes an order whose prerequisite is not final, only on a block that is linked to the store's cursor. An idle lane is not told of blocks, so a batch now names its cursor.
- Such a call is sent on its last check only while the head descends from that block. If the lane has missed a head, the check is good for one send.

| Option | |
|---|---|
| Check at the store's cursor | Not built. The check would be of an older block than the endpoints serve. |
| Have the ledger refuse a block that it has not followed | Not built. On a fast chain the checked block is nearly always ahead of it, and that stops no send. |
| Read the ancestor's hash in the check | Not built. It costs a call in each such check, and honest endpoints would differ on it during a reorg. |
| **Link the heads that the lane sees anyway** | No call, and no change to the log |

**Tests.** The three in `lane/branch_test.go` failed first.

**On real processes,** with `after_included`, without which the cases of `after` prove nothing: none of 12 traded in each of the five cases, which are a bump and a send of a stop and of an exit, and an exit's first signature. The three controls that I ran passed too.

**Cost.** After a reorg these calls wait until the store has followed it. A send that leaves before any endpoint shows the reorg cannot be stopped, which is [bug 78](bug-78-after-the-signature.md).

## A lane that misses heads

A lane that always missed a head between the cursor and its own could link nothing, so an exit waited until its prerequisite was final. That is easy to meet:
on anvil with 50 blocks a second, behind 60 ms of delay, none of 8 exits was signed within 15 s of its entry.

Such a check now also calls the history contract of EIP-2935, on the checked block, for the hash of the block on which the reason held. A match proves descent, and anything else proves nothing, so a chain without the contract is as safe as before.
Unlike a read of the ancestor's header, it is pinned to one block, so honest endpoints agree on it. The 8 exits then waited 108 to 240 ms. `TestALaneThatMissesHeadsAsksTheChainForTheLink` failed first.
It costs one more call in those checks, and on a chain without the contract one wasted check in 2 s.

## A chain without that contract

Reading the missing headers by hash would cost a round trip for each, and a chain that outruns the heads would outrun that too. But `BLOCKHASH` gives the same answer as the contract, and a call with no recipient can run it on any EVM chain.
It reaches only 256 blocks back, so the link is now to the store's cursor as the check began, and no longer to the block on which the slot was opened. The store's word is as of that cursor anyway.
Both are asked, since Arbitrum's `BLOCKHASH` gives other hashes, and Arbitrum has the contract. The hash is returned as a second word, or one in 256 would be refused as code that begins with 0xef.

`TestALaneThatMissesHeadsLinksThemOnAChainWithoutHistory` replaces the open test, whose scripted chain ran no code at all. `TestABlockNamesItsAncestorWithoutTheHistoryContract` runs the code on geth and anvil.
On real processes, with anvil as above and its history contract removed, four exits were signed after 230 ms each. Before, none was within 10 s.

**Cost.** One more call in a check that has missed a head.
