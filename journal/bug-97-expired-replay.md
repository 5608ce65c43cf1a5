# Bug 97: after a restore, a stop waited for ever for an entry that had expired

**Found by** an independent tester, a model.

**How it showed.** An entry and its stop were accepted in the lost history, and both were replayed. The entry had expired by then, so it got 422 and was never saved. The stop rested with no deadline, waiting for it.

**Cause.** A submission that has expired is refused, which is right for a new order. A replayed one was accepted once, and is owed an end.

**Fix.** From version 5, an unknown key is saved as `expired` if its expiry lies between the kept state's newest order and ten minutes after the recovery's end. Its dependents then fail.
The recovery's claims would tell exactly which keys were replayed, but they are dropped at its end, and a late client has none.

**Test.** `TestAReplayedOrderThatHasExpiredEndsItsDependents`, which failed before the fix.

**Cost and limit.** A new order that is sent already expired, with an expiry in that stretch, gets 202 and `expired` in place of 422. An entry that expires later than that, and is replayed later still, gets 422 as before.

On processes, the tester's case and its control passed.

## Found in the first fix

Another independent tester, a model, showed that a lost *revision* which had expired still got 422, and left the kept order held for ever.
It now replaces an order that is held for its client, and ends it as `expired`. `TestAReplayedRevisionThatHasExpiredEndsItsOrder` failed before this.

On processes, that last case and its control passed.
