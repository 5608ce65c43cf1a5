# Bug 255: a plain exit kept its deadline behind a guarded entry

**Found** by an independent tester, a model. While its entry awaited finality, the exit's default hour ran on. Behind a plain entry it is lifted, and then begins anew.

**Cause.** The ledger let any order that a carrier could hold go on at a member's success. A plain one then waited in the queue, where nothing lifts a deadline.

**Fix.** From version 7, only an order that was accepted as guarded goes on. Any other waits for finality as it does behind a plain order.

**Tests.** `TestAPlainOrderHasNoDeadlineWhileAGuardedPrerequisiteSettles` failed first. The tester's case passes.

**Why no judge saw it.** No simulated finality comes near an hour.

**Cost.** An order that was accepted as plain, and then moved to the guard, waits for its prerequisite's finality.

**What is left.** One that was accepted as guarded, and then moved back, still keeps its deadline. The ledger does not know the routes.
