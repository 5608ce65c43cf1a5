# Bug 428: a script with two providers traded twice in a rerun

**Fixed: see the last section. Found by** an independent tester, a model.

**How it showed.** An estimate on one chain got an endpoint's error, and the script sold on another chain instead. Its rerun sold on the first too.

**Cause.** Such a failure is saved only before the next send, and each provider knew only of its own sends. The same held for refusals and failed simulations.

**Fix.** A send that makes a new order first saves the failures of every provider that shares its `Kestrel` (`siblings.ts`). It leaves out those of the very call that it makes, since another sender may take that over.
A new provider with the same job, chain and sender is a rerun, and drops what the earlier one had not saved.

| Option | Verdict |
|---|---|
| Save each failure at once | A script that dies of an endpoint's outage could never finish its job. |
| Share them within a job | The manual gives each sender a job of its own. |
| Share them within a client | Chosen. The others were not built. |

**Test.** "A refused call fails in a rerun, if the script went on through another provider" failed first. The tester's case has one fill.

**Why no judge saw it.** Every story had one provider for each run.

**Cost.** If one client runs unrelated jobs, one's send saves the failure that another died of. That job's rerun must then send the call twice.

## What a second tester found in the fix

An independent tester, a model, found three faults. Each came of treating all of a client's providers as one run in some ways and not in others. One is [bug 409](bug-409-a-dead-runs-failure.md).

**A rerun still traded twice.** A simulation was named by its own provider's sends alone. So one that passed before another provider's send shared a name with one that failed after it. A long loop also ran out of numbers.
The name now also counts the sends of the job's other providers, and the limit on numbers starts again at each send.
Counting all of a client's sends was not built: an unrelated job's sends do not recur, so a rerun would miss its notes.
That leaves the shared name where the providers have separate jobs.

**One misnamed job stopped all others.** Its failure could never be saved, and each send tried that first. A failure whose keys get a 400 or 403 is now dropped, since that job can make no call in a rerun either.
Any other error still stops the send, so a job's failure in a shard that is down holds up the client's other new orders.

The five passing tests whose names start with "siblings:" failed first. The tester's scripts and their controls pass on real processes.

## With the rule for reruns

[That rule](rerun-rule.md) replaced the counts of sends. Providers of one job now share their failures whatever their clients, and a simulation that passed before another job's send and failed after it does both in a rerun.
"So it does if that provider has another client" and "so it does if the other has a job of its own" failed first.

**What is left.** Providers with neither a job nor a client in common share nothing. "Open bug 428" is expected to fail.
Sharing across the process would end that, but it would give [bug 409](bug-409-a-dead-runs-failure.md) to every process that runs several jobs, with no way around it. One cluster's outage would also stop another's sends.
Nor is a rerun made to meet another job's order, since an unrelated job's never recurs. Across jobs, outcomes are only repeated by their count.

## The fix

[A job runs once](job-runs-once.md) replaced the code and the tests above. A job's name is taken before the script sees a refusal, or a failed simulation or estimate. So the rerun is refused under each of its jobs, and providers need share nothing. My first version took the name only at a send, which left this bug for ethers. The test is "a job whose simulation or estimate has failed has had its run".
