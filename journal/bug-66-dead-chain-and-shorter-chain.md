# Bug 66: one dead chain after a restart, and a reorg to a shorter chain

**Found** in earlier work.

## Fixed: a reorg to a shorter chain

Undone orders showed as `included` until the chain regained its height. The follower took a head below the store's cursor for endpoints that lag.

It now shows the ledger that block once a second, if the endpoints agree on it and it is past the final one (`follow/shorter.go`). The same hash changes nothing, and another is a reorg like any other.
That alone did not pass the test. An executor forgot a higher block only for a lower one with a later timestamp, so it had no head at all. It now also forgets it once every endpoint has gone to a new, lower block that replaces one that it had seen.

`TestAReorgToAShorterChainUndoesAnInclusion` fails without the fix. On real processes, with anvil rolled back by eight blocks, the order went back to `sent` and later confirmed. The build before left it `included`.

A chain that is only cut back, with no new block, looks just like lag, and is followed from its first new block. The cost is one read a second while a follower's endpoints are behind.

## Fixed: a dead chain after the stores alone restart

After every store restarted, a chain that was down stopped signing on all others, since it might hold the only sign that the disks had gone back in time.

The others now go on if every configured executor and signer remembers a commit from before the restart, and the ledger has them all. An executor keeps that only in memory, so it was not rolled back with the disks.
The dead chain is still compared before it signs. A later leader hears only newer commits, so from version 5 the first one records their word in the log. The next restart of every store takes that back.
`TestADeadChainStopsNoOtherUnderALaterLeaderUntilThePowerIsCut` failed before this. On real processes, with five stores and a dead chain, orders confirmed after all stores restarted, after each of two leaders was killed, and after an executor's restart and a third.
After a restart of every node they waited under `chain_not_compared`, and confirmed once the dead chain was paused.

`TestADeadChainStopsNoOtherAfterEveryStoreRestarts` fails without the fix. On real processes an order was signed beside a dead chain, where it had waited.
`TestAfterATotalRestartEveryChainWaitsForEachThatIsNotPaused` demanded the wait in that very case, so it now restarts the executors too.

## A fix that failed: the signers' word alone

I made `vouchedFor` pass over the executors, so that the other chains went on once every signer named a commit from before the restart. The open test passed with those three lines, which were not committed.
But a signer hears of a commit only afterwards, and nothing waits for that. In `TestSignersAloneDoNotVouchForARestartBesideADeadChain` the signers miss the leader's last messages, while a stop is cancelled
and a call is sent on the other chain. The disks then go back, the executors restart, and that chain dies. With the change the cancelled stop was signed. Without it the stop waits, and the chain's return halts the shard.
A wrong trade is worse than a wait that an operator can end, so only the test stays. That was in the simulation only.

## What was left

In each case all chains wait, under an urgent warning, until the dead one returns or is paused. `TestOpenBug66ADeadChainStopsNoOtherAfterAPowerCut` shows it.

| Part | Standing |
|---|---|
| The executors and the signers restart with the stores | **No fix is possible.** Take a power cut, and a rollback of every disk whose lost history signed only on the dead chain. Every disk, every memory and every live chain is the same in both. Going on in the first is going on in the second, with lost cancellations undone. Only the dead chain or an operator can tell them apart. |
| Some executor restarts, or there is a pool, while every signer runs on | **Tried and failed,** as above. **No fix is possible** from the commits that nodes remember: in that test they are the same as after a plain restart. Signers could also say that they have signed nothing for the dead chain, which then has nothing to tell. That needs a new message and a memory of lanes in the signer, and was **not tried**. |

## Fixed: the others wait only a moment

That proof shows that the two cases cannot be told apart. It does not show that waiting is right. A power cut beside a dead chain is inside the fault model, and a rollback of every disk is not. The wait also protected little: a rollback that signed nothing goes unnoticed anyway.
A lost call can only run on its own chain, and [that chain still waits](restart-fence.md).

So after a total restart, a chain waits at most 5 s for the others. That is enough for a live chain to show a rollback. A later leader does not wait again.

**Test.** `TestADeadChainStopsOnlyItsOwnOrdersAfterAPowerCut` failed before. On real processes the other chains signed 5.4 s after every node was started.

**Why no judge saw it.** Three tests demanded the wait, and so contradicted the open one. `TestAfterATotalRestartEveryChainWaitsForEachThatIsNotPaused` is replaced by the new test, and a second now demands the 5 s.
`TestSignersAloneDoNotVouchForARestartBesideADeadChain` still demands that the dead chain's return halts the shard, but no longer that a cancelled stop is held until then.

**Cost.** If no witness remembers a rollback, and only the dead chain could show it, the others trade on the old state until it returns. A stop whose cancellation was lost can then fire. So can one whose `oco` sibling, or whose own later revision, ran on the dead chain.
That is open as [bug 375](bug-375-rollback-that-no-chain-shows.md).
