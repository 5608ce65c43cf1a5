# Bug 230: after a final block's reorg, a guarded order that had traded ended `failed`

**Found by** an independent tester, a model, with a script and in a random run.

**How it showed.** An order with `retry_reverts: 1` failed after two reverts. In the new fork its first try succeeded, and its second was skipped. It ended again as `failed`, "a no-op has used its nonce". There was no no-op, and a client may send a failed order's call again.

**Cause.** A void plain try that is reopened gets a stand-in, and confirms its order if it runs. Guarded tries had no such path. A closed one only showed its new outcome, and the order ended by the one try that it showed. `keepConfirmed` had mended a single case of that, for an order that was already confirmed.

**The same mistake elsewhere.** A reopened guarded try did not stop a later plain one, or one through another guard, so Kestrel went on to send the call twice. A try of an earlier revision confirmed its order under the *newest* revision, as in seed 1006 of `TestGuardedShardedSeeds`. A skip that had been summed into `omitted` could run unnoticed.

**Fix,** from version 7. Guarded tries take the plain ones' path, and `keepConfirmed` serves only old logs. `endByAllTries` ends an undone order from all its tries: while another has run, it waits for that block, and is then confirmed by it. A try of an earlier revision shows that revision's number. A skip gives its own reason.

**Tests.** `TestAnOrderIsConfirmedByWhicheverTryANewForkRuns` crosses three routes with six later fates. `TestEveryOrderEndsAsTheLastForkHasIt` plays random orders, routes and forks of final blocks, and after each step requires every order to show what the chain has, or `undone`. See also `TestAVoidGuardedTryThatANewForkRuns` in the simulation.

**Rerun.** On real processes the order ends `confirmed` by its first try. The control still passes.

**Why no judge saw it.** The simulation stopped judging a key's outcome once one of its tries had been undone. It now refuses any failed order with a successful try, and any order that names another revision than its carrier held.

**Cost.** None within the fault model. The terms of a void try are not kept, since a trailing stop would hold up to 32 old specs. So an order that such a try confirms shows no call, as a plain one already did.
An order that shows `undone` can still be `failed` for a while, and then be confirmed.
