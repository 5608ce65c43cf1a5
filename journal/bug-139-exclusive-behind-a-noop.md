# Bug 139: an exclusive order is signed behind a no-op or a revert that a reorg turns into a trade

**Found by** an independent tester, a model, first by chance in a record of clients' requests. Versions 4 and 5 have it.

**How it shows.** Two exclusive orders of one tag each have the precondition that nothing has been filled. The first is cancelled and its no-op is mined, or it reverts. The second is then signed and mined.
A reorg of two or three blocks lets the first one's call succeed, and both confirm. No key runs twice, but the position is doubled.

On real processes that happened in 3 of 3 runs with a no-op, and in one with a revert. With no cancellation there was one fill, and so there was with `oco` in place of `exclusive`.

**Cause.** `Item` and `InFlight` in `ledger/groups.go` free the tag once the slot is mined, whatever its outcome. An `oco` set waits for finality in just this case.

## The rule of version 6

**An exclusive order follows early only a success, on the same fork.** Behind anything else it waits for finality.

**The invariant came first.** The simulation now demands that every earlier exclusive order is final, or has succeeded both for the stores and in the checked block. Before the fix 6 of 93 seeds broke it, and none does after.

| Part | Why it is needed | Test |
|---|---|---|
| The newest slot must be a success | The case above | `TestAnExclusiveOrderWaitsUntilANoopOrRevertBeforeItIsFinal` |
| So must every older one that is not final | A reorg can spoil the first of two successes, when the tag remembers only the second | `TestAnExclusiveOrderWaitsIfAReorgSpoilsAnyEarlierOneOfItsTag` |
| Its block must be agreed | One wrong endpoint could call a revert a success | `TestAnExclusiveOrderDoesNotFollowASuccessOnOneEndpointsWord` |
| The check must be on the stores' fork | A used nonce does not say what used it. This is the link that `after` had, with one condition less. | Only the invariant |

I did not keep every unfinal slot in the tag's record. With 200 ms blocks that is thousands, rewritten at each turn. The tag keeps the newest of each lane, and gets an older one back when that misses.
A failure on another chain holds the tag too, though no condition can read it: its call can still run, so it is still in flight.

**Dooms stay.** I had hoped that they would go with this rule. But a doom is about an earlier *success*, which makes a precondition false and which a reorg can undo.
Without it the order would either fail through an effect that vanishes, or be checked until finality and trade long after it should have failed. Only their version gate went.

**Cost.** After a revert or a no-op the tag waits for finality, 13 minutes or more on Ethereum, stops too. After a success it waits for the second endpoint, which its check needed anyway. No gas.
Where a lane has missed a head, the link adds a read or two to the check.

**What no sender can fix.** Once the next is signed, a reorg can still turn the success before it into a revert. That is [bug 78](bug-78-after-the-signature.md)'s limit.

## The test

An independent tester, a model, ran tags of four orders of which only one may trade, on real processes. Calls were held, cancelled and made to revert, with a reorg of up to 12 blocks about every second, and any attempt as its winner.
The release traded twice in 4 of 381 tags, of which about 230 were of that kind. This build did so in none of 2,345, on a public pool and a sequencer, with and without outages. Tags that span chains or shards, and anvil, were not tried.
The simulation's judge was read, and is stricter than before.
