# Bug 497: a rerun that polled until a deadline could not finish

**Fixed: see the last section. Found by** an independent tester, a model.

**How it showed.** A script polled a simulation for 14 s, hedged, and later sent the call. With fewer polls, its rerun saw a revert after the hedge. With more, it saw a pass before the hedge, and was refused. Nothing traded twice.

**Cause.** [The rule for reruns](rerun-rule.md) repeated outcomes by their count alone.

**Fix.** A note of several failures in a row names the order that followed them. A rerun sees the failure until it has met that order. It skips the rest of them once it has begun a send and met that order.
The note names no order if a later outcome was saved with it. The order may have come of that outcome, and the rerun would then poll for ever.

**Tests.** Both cases of "a poll that failed 4 times ends with the send that followed it" failed first. The tester's reruns finish with 42 polls after 38, and with 38 after 42.

**Why no judge saw it.** The fuzzer's polls never simulated the call again after their fallback.

**What is left.** A single failure is still repeated once. One failure, a send and a pass can also be a quick retry beside another flow's send. The test "a simulation that passed on its retry does so in a slower rerun" needs that retry to pass, and the provider gets the same requests in both.
Other flows' sends split a poll, and can leave such a single failure. A wrong guess costs a refusal. "Open bug 497" is expected to fail.

**Cost.** One more lookup of an order for each repeated poll. By reading, a script whose third try passed just after another flow's send can now be refused, if that flow is slower in the rerun.

## The fix

[A job runs once](job-runs-once.md) replaced the code and the tests above. Simulations are no longer remembered, so a poll sees the chain. A script that must be finished after a crash names its steps.
