# Bug 428: a script with two providers traded twice in a rerun

**Narrowed, and still open. Found by** an independent tester, a model.

**How it showed.** An estimate on one chain got an endpoint's error, and the script sold on another chain instead. Its rerun sold on the first too.

**Cause.** Such a failure is saved only before the next send, and each provider knew only of its own sends. The same held for refusals and failed simulations.

**Fix.** A send first saves the failures of every provider that shares its `Kestrel` (`siblings.ts`). It leaves out those of the very call that it makes, since another sender may take that over.
A new provider with the same job, chain and sender is a rerun, and drops what the earlier one had not saved.

| Option | Verdict |
|---|---|
| Save each failure at once | A script that dies of an endpoint's outage could never finish its job. |
| Share them within a job | The manual gives each sender a job of its own. |
| Share them within a client | Chosen. The others were not built. |

**Test.** "A refused call fails in a rerun, if the script went on through another provider" failed first. The tester's case has one fill.

**Why no judge saw it.** Every story had one provider for each run.

**Cost.** If one client runs unrelated jobs, one's send saves the failure that another died of. That job's rerun must then send the call twice.

**What is left.** Providers with separate clients share nothing. Sharing across the process would let one cluster's outage stop another's sends. "Open bug 428" is expected to fail.
