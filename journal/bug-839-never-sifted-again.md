# Bug 839: a trigger that reverted for a moment ended a stop's rehearsal

**Found by** an independent tester, a model. **Fixed**.

**How it showed.** A venue's oracle reverted for 4 s. Twenty suspended stops then passed for 30 s, none showed `would_have_gone`, and after `lift --cancel` all traded a second time.

**Cause.** An order that a sift called unfit was never sifted again, and a reverting trigger counted as that. Its earlier failure stood.

**Fix.** An order is checked again until it passes, whatever was found. The lift no longer goes by that: see [the design](a-lift-rests-on-no-check.md).

**Test.** `TestARehearsalGoesOnAfterATriggerHasRevertedAndItsLaneHasMoved`. Its first form passed on the old code, since a false precondition hid the trigger's revert.
