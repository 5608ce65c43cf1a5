# Bug 1017: a step tried again after `lift --cancel`, and traded

**Found by** an independent tester, a model. **Fixed** in version 9.

**How it showed.** A step with `tries: 3` was signed, and a suspension was added and lifted with `--cancel`. Its call reverted, as it would once another keeper had made the trade. The script then sent its second try.

**Cause.** The order had no try left, so the lift passed over it. Nothing told its client that it had been covered.

**Fix.** Such an order keeps its reason, `reverted`, and shows the lift's token as `cancelled_by`. That [ends a step](bug-1016-a-cancelled-step-goes-again.md).

**What it does not change.** A guarded order whose last try was skipped shows no `cancelled_by`, since that [would replace its reason](bug-1012-a-lift-rewrites-a-reason.md).

**Test.** `TestALiftShowsOnAnOrderWhoseLastTryReverts`, plain and guarded, failed without the fix.
