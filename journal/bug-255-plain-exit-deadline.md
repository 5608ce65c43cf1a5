# Bug 255: a plain exit kept its deadline behind a guarded entry

**Found** by an independent tester, a model. While its entry awaited finality, the exit's default hour ran on. Behind a plain entry it is lifted, and then begins anew.

**Cause.** The ledger let any order that a carrier could hold go on at a member's success. A plain one then waited in the queue, where nothing lifts a deadline.

**Fix.** From version 7, only an order that was accepted as guarded goes on. Any other waits for finality as it does behind a plain order.

**Tests.** `TestAPlainOrderHasNoDeadlineWhileAGuardedPrerequisiteSettles` failed first. The tester's case passes.

**Why no judge saw it.** No simulated finality comes near an hour.

**Cost.** An order that was accepted as plain, and then moved to the guard, waits for its prerequisite's finality.

## An order that moves back

One that was accepted as guarded, and then moved off the guard, still kept its deadline. The ledger does not know the routes, and need not: from version 7 it lifts the default deadline of every order whose guarded prerequisite has succeeded and is not final.
That is what the manual says. It is a new kind of dependency, `Ticketed`, so that a log of version 6 replays as before.

At first the orders behind such an unsigned one lost their deadlines too. An independent tester, a model, showed that each step of a chain then rewrote its whole tail twice: 100 chains of 1,000 saturated the store.
Those orders' own prerequisites have not run, so they now keep their deadlines, as the manual says. `TestAStepOfAGuardedChainOfOrdersLeavesItsTailAlone` failed before.

`TestAnOrderThatMovedOffTheGuardHasNoDeadlineWhileItsPrerequisiteSettles` fails without it. The first case passes again on real processes. The move itself was tested only in the simulation.

**Cost.** A guarded exit without `expires_at` can live for a finality longer, and shows no deadline meanwhile.
