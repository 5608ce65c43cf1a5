# Bug 500: overlapping equal simulations hid a failure from a rerun

**Found by** an independent tester, a model.

**How it showed.** With `repeats`, two flows each bought an equal slice: at its limit if the simulation passed, and else at market. The first run made one of each. The rerun made a second limit, and ended with no error.

**Cause.** A simulation is named by the next free step, so the failure was noted under the second. In the rerun both flows simulated the first step at once. Nothing looked at the second step's notes, so the run had no doubt. This is [bug 499](bug-499-overlapping-estimates.md) for simulations.

**Fix.** With `repeats`, a run that has simulated anything checks each new order's own step. If this sender has notes for it, and this run has not simulated it, the run is in doubt under [the rule for reruns](rerun-rule.md). A first run has no such notes.

**Test.** "With repeats, a rerun whose flows simulate one slice together does not make the one that had failed" failed first. In one run of the tester's script, each job made one limit and one market. The ethers rerun got -32002. The viem rerun took the first run's path and finished, as did both controls.

**Why no judge saw it.** Bug 499's tests overlap only estimates.

**Cost.** The check uses notes that the run has read already. A rerun whose simulations coincide is refused, and does not finish.
