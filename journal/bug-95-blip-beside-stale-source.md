# Bug 95: beside a stale source, a passing false precondition failed sound orders

**Found** by an independent tester, a model.

**How it showed.** A source repeated an old price, and a plain precondition was false for 0.3 s. 40 of 40 orders ended as `simulation_reverted`.

**Cause.** The evidence kept one hash, in which zero meant both "no bytes" and "the bytes have changed". The same mistake ran the other way: after reverts on a stale price, one false reading counted as a repeated failure.

**Fix.** Hashes are kept for each part of the order, and a failure on a source's bytes is no first time for a plain one.

**Test.** `TestAConditionThatIsFalseForAMomentFailsNoOrderBesideAStaleSource` fails without the fix, in each of its three cases. On real processes 40 of 40 confirm, as in the control. The fix has no cost that was seen.

## Two separate blips

A later tester, a model, made the precondition false for one block every 4 s. 12 of 40 orders failed, since the first blip was remembered through checks in which the condition had held.

The special case is gone. Each condition, and the call, now has its own run of failures, and a check that gets past a part ends that part's run. A failure is repeated only if its own run began on an earlier block.
`TestSeparateBlipsOfAConditionFailNoOrderBesideAStaleSource` fails without the fix, and `TestACallThatAlwaysRevertsFailsBesideAConditionThatFlickers` guards the other side. On real processes 40 of 40 confirm.
An order whose cause of failure changes needs one more block to fail.
