# Bug 498: a failure that ended in a pass gave a rerun no doubt

**Found by** an independent tester, a model.

**How it showed.** A TWAP with `repeats` skipped a slice that reverted, and bought it at market in the end. Its rerun bought that slice at the limit too. Another script's probe failed and then passed, and it sent a limit. In its rerun the probe failed, and the market order traded too.

**Cause.** Failures that end in a pass before any send are not saved. [The rule for reruns](rerun-rule.md) took the saved pass for doubt about that call's own order only.

**Fix.** Only a call that has failed has notes. So any noted pass now puts the whole rerun in doubt, and the special case is gone.

**Tests.** "With repeats, a rerun does not make a slice that was skipped" and "a rerun makes no call for the failure of a probe that had failed and then passed" failed first. The tester's reruns get -32002 with no extra fill, and the controls finish.

**Why no judge saw it.** The fuzzer's scripts sent the call that they simulated, and never an equal one.

**Cost.** That TWAP's rerun is refused for as long as its first slice passes. A script that polled until a pass can no longer skip a later call that it finds done.
If a run died between an order's note and the order, a rerun whose simulation now fails is refused its fallback, since that order may still arrive. Bug 463's test took the fallback for granted. It now demands that exactly one of the two calls is sent.

The tester's random load had no double in 131 jobs, and two were refused. Before, two of 141 ended in an error. The fuzzer of the rule had no double in 144 sales, and no refusal. With endpoint errors, the load had no double in 78 jobs, and 11 ended in an error. Each is one run, with the fixes of bugs 495 to 499.
