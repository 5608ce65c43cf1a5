# Bug 1012: a lift replaced the reason of an order that had had its last try

**Found by** an independent tester, a model, in a record with 100 s of finality. It came with the fix of [962](bug-962-signed-anew-after-a-lift.md), and no release has it. **Fixed.**

**How it showed.** A guarded order with `once` was skipped, and only waited for finality. A suspension was then added, and lifted with `--cancel`. The order ended as `cancelled`, "due during the suspension", which it never was.

**Cause.** A lift bars the further tries of a signed order. For a guarded one it did so even if no further try was owed.

**Fix.** It applies only if one is, as for plain orders. If a reorg takes the last verdict back, it applies then. During a recovery it applies at once, since the order then leaves its try.

**Tests.** `TestALiftLeavesTheReasonOfAnOrderThatHadItsLastTry` failed without the fix. `TestALiftTakesAnOrderWhoseLastVerdictAReorgTakesBack` guards the reorg.
