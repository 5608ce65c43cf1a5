# Bug 1017: a step tried again after `lift --cancel`, and traded

**Found by** an independent tester, a model. **Fixed** in version 9.

**How it showed.** A step with `tries: 3` was signed, and a suspension was added and lifted with `--cancel`. Its call reverted, as it would once another keeper had made the trade. The script then sent its second try.

**Cause.** The order had no try left, so the lift passed over it. Nothing told its client that it had been covered.

**Fix.** Such an order keeps its reason, and shows the lift's token as `cancelled_by`. That [ends a step](bug-1016-a-cancelled-step-goes-again.md).

At first that held only for a revert. Another tester, a model, had the call get a no-op, and the step traded again. A plain order now shows it whatever became of its try.

**What it does not change.** A guarded order whose last try was skipped shows no `cancelled_by`, since that [would replace its reason](bug-1012-a-lift-rewrites-a-reason.md).

**Tests.** `TestALiftShowsOnAnOrderWhoseLastTryReverts`, plain and guarded, and `TestALiftShowsOnAnOrderWhoseLastTryGetsANoop` failed without the fix.
