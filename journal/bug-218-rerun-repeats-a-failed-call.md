# Bug 218: a rerun made a failed call again, so a script with a fallback traded twice

**Found by** an independent tester, a model.

**How it showed.** A script sold with a limit, and at the market if that failed. Run again under its job at a better price, it also sold with the limit.

**Cause.** A send passed over every failed order of its call, even one of which this run had never been told. So a rerun took another path. Under ethers there was a second way: the estimate reverted, and nothing was saved at all.

**Fix.** A send passes over an order only once this run has shown its failure to the script. An order that was ever signed fails in its receipt, and any other in its send, so each run sees the failure in the same place.
An estimate that reverts cancels the call's unused key. A rerun's estimate meets that and reverts too.

| Option for the estimate | Verdict |
|---|---|
| Never fail it, and let the order's check do so | ethers decodes a revert only from an estimate, and a script's own estimates would lie. |
| Submit an order to record the failure | It could run. |
| Cancel the key | Chosen. The others were not built. |

**Tests.** "a rerun sees a call fail as it did", for both libraries, and "a rerun gets the same failed receipt". All failed first. The tester's case gives one fill.

**Why no judge saw it.** Reruns were tested only for the successes that they found. One test even counted on a rerun to retry a cancelled call. It now retries within its run.

**Cost.** Running a job again no longer retries a failed call: the script must send it again. Each estimate costs a read of Kestrel. One that reverts costs a write and 300 ms, shows as a cancelled key, and waits while Kestrel is away.
If the call would no longer revert, a rerun's error has no revert data.

## Two ways that the fix missed

The tester of this fix, a model, found both.

**With `repeats`, a finished TWAP's rerun traded.** A failed receipt freed its call's number for the next equal send. The first run read that receipt after all its sends, and the rerun at once, so its second slice became a retry of the first.
The rule is now that timing chooses no key: with `repeats`, a send keeps its number once its outcome is known. The number is used again only if an earlier run did so, as version 6's client did.
"With repeats, a rerun meets the same calls" failed first.

**A refusal, or an estimate's 503, saved nothing.** The script took its fallback, and its rerun made the first call too. Now every such failure is saved before the job's next order.

| When to save it | Verdict |
|---|---|
| At once, as a revert is | Not built. A script that dies of an endpoint's outage could never finish its job. |
| Before the next send | Chosen. Until then, no call depends on the failure. |

"A call that was refused" and "a call whose estimate got an error" test both ends, and failed first where the script went on. The cost is one write for each such failure.
The tester's three cases now pass.

**A script that branches on a read** can still take another path in a rerun. viem's `simulateContract` is such a read, an `eth_call` that looks like any view's. A wallet on a node answers it from the newest block too, and so its rerun makes both calls as well.
