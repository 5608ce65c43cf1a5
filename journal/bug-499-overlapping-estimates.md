# Bug 499: overlapping equal estimates used up failures differently in a rerun

**Found by** an independent tester, a model.

**How it showed.** Two flows of an ethers script with `repeats` each saw an equal slice's estimate revert, and bought at market. A third slice traded at its limit. In the rerun the two estimates coincided, and shared one saved failure. The third slice met the other, and bought at market too.

**Cause.** Each failed estimate uses up a step, and ethers makes one request for equal estimates that overlap. So the count depends on timing, and the provider cannot see how many flows it has answered.

**Fix.** With `repeats`, a failed estimate puts the run in doubt under [the rule for reruns](rerun-rule.md). Later orders are noted, and a rerun makes no new one until it has met them. To reserve a step for each request would not help with a shared request, and was not built.

The tester also read that an estimate saved no failure if an equal send had taken its step meanwhile. A test confirmed that. The estimate is now made again, for the next step.

**Tests.** "With repeats, a rerun whose flows share a failed estimate makes no call for the one left over" and "an estimate's failure is kept though an equal send has taken its step meanwhile" failed first. The tester's rerun gets -32002 with three fills, and the control finishes.

**Why no judge saw it.** No load overlapped equal calls.

**Cost.** With `repeats`, each new order after a failed estimate takes one more write. Such a rerun cannot skip a finished call, and the tester's is refused each time that its estimates coincide.
