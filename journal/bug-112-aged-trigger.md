# Bug 112: a stop whose pinned price had aged blocked its lane for 25 s

**Found by** an independent tester, a model.

**How it showed.** A stop's trigger read the same appended price as its call. A reorg removed its checked block once that price was too old. It held its lane for 25 s and ended as `unincludable`,
where the manual promises `simulation_reverted` or `precondition_failed` after 5 s.

**Cause.** A check ends at a false trigger, and a trigger that reverts counts as false. The lane then waited for it to hold again, which journaled bytes that have aged never can.

**Fix.** For a call with appended bytes, the lane also reads the check without its trigger, and a failure there counts as any other does. So does a trigger that reverts on the call's own bytes (`lane/unfired.go`).
That also covers an on-chain trigger that is false while the call's price has aged. A stop without appended bytes keeps its 25 s, since its contract may revert just because the trigger is false.

**Test.** `TestAStopWhosePinnedPriceHasAgedDoesNotWaitForItsTrigger` failed first in three of its five cases. On real processes the tester's case and its control both got their no-op after 6 s, as `simulation_reverted`.

**Cost.** One more simulation in each such recheck. A stop with appended bytes whose contract enforces the trigger too has 5 s for the price to return after a reorg, and not 25.
