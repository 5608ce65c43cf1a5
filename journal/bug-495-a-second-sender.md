# Bug 495: a first run's second sender was shown false reverts

**Fixed: see the last section. Found by** an independent tester, a model.

**How it showed.** A script had two signers in one job. The first one's probe failed, and it sent a hedge. The second then saw the probe revert though the chain passed it, or got -32002 for a send of its own run. Version 6's client finished.

**Cause.** Notes of simulations left out the sender, so the second read the first one's as an earlier run's. It also ignored the orders that were met before it was made.

**Fix.** A note names its sender, and is repeated only to that one. Another sender's note puts the run in doubt under [the rule for reruns](rerun-rule.md). A run's providers share all the orders that they have met. A run ends when its job gets a second provider for one chain and sender.

| Option | Verdict |
|---|---|
| One sequence of outcomes for all senders | Not built. A call can pass for one sender and fail for another, and their order varies between runs. |
| Notes for each sender, with no doubt | Not built. A rerun from another sender would make the call beside its fallback. |
| Notes for each sender, and doubt | Chosen |

**Tests.** "A second sender of a first run is shown the chain's answer" failed first. The tester's three cases and control finish with no false revert.

**Why no judge saw it.** No story had two senders simulate one call.

**What is left.** A rerun in the same process, with providers only for new senders, makes the very requests that the tester's first run makes. So no rule in the provider can serve both. It now counts as the same run, and can make a call beside its fallback. Before this fix it was shown the failure.
I kept the fix because the manual advises one job for a script's providers, and a false revert can send a first run to its fallback. "Open bug 495" is expected to fail.

**Cost.** A rerun from another sender waits 10 s for its refusal.

## The fix

[A job runs once](job-runs-once.md) replaced the code and the tests above. A new provider is a new run, unless it is given the first one as its `job`. So the two cases no longer make the same requests. The tests are "a second run makes none, from any sender or shard" and "a provider that is given another as its job is of the same run".
