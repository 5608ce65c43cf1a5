# Bug 844: a lift that did nothing was reported as a success

**Found by** an independent tester, a model. **Fixed** in version 9.

**How it showed.** The page's dialog was open while someone ran `suspend lift --release`. "Cancel them for good" then closed as on success, and the orders traded. The reverse was silent too.

**Cause.** A lift is safe to repeat, so one that found no suspension succeeded. Nothing could tell its own repeat from another's opposite choice.

**Fix.** Each shard remembers its last 64 lifts. A repeat succeeds, and the opposite choice gets 409 with what became of the orders. So does a lift that cancels, if its suspension has gone and is not remembered.
Having the page look again would have left a race, and helped no other client.

**Cost.** Up to 64 small records in each shard's state.

**Tests.** `TestALiftThatAnotherHasOvertakenSaysSo`, and both directions in the page's `lifts.test.ts`.
