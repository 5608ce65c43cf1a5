# Bug 228: an order that had expired got no no-op for its cancellation, and traded

**Found by** two independent testers, both models.

**How it showed.** Two stops shared a stuck carrier, left it, and rested. One was revised with an `expires_at`, which passed. It was then cancelled. No no-op was signed. Kestrel bumped the carrier three more times, and the stop traded under its first revision.

**Cause.** That of [bug 227](bug-227-bumped-after-its-last-revert.md). The expiry stopped no carrier, since the guard was taken to know every deadline, but this carrier held the first revision's. The cancellation then stopped none, since the order kept `expired` as its reason, and only a new reason was acted on.

**Fix,** from version 7. `restrainCarriers` spares a carrier only if the order is not cancelled, and the carrier holds a deadline no later than the one that has passed. So here the no-op already comes with the expiry.

**Tests.** `TestNoCarrierIsBumpedThatCouldRunABarredOrder` and `TestALostCarrierIsNotSentAgainForAnOrderThatMayNotRun`.

**Rerun.** The order ends `expired`, by a no-op, with no fill. The tester's script asked for a no-op *after* the cancellation, and so still failed: the no-op had been mined before it. Changed to ask that a no-op is mined, that the bumps end with the expiry and that the order fails, it passes, and it fails on the released build.

**Why no judge saw it.** The simulation asked whether each no-op had a cause, and not whether each cause got its no-op. `auditCarriersBump` now refuses the bump.

**Cost.** As for bug 227.
